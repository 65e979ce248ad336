// The text and small charts around the map. Ids are only ever set as textContent.

const whole = (value) => Math.round(value).toLocaleString("en");
const metres = (value) => (value < 100 ? `${value.toFixed(2)} m` : `${whole(value)} m`);

function duration(seconds) {
  const [size, unit] = [[86400, "days"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [];
  return size ? `${whole(seconds)} s (${(seconds / size).toFixed(1)} ${unit})` : `${whole(seconds)} s`;
}

function place(survey, x, y, between = "\n") {
  const grid = `${(survey.origin[0] + x).toFixed(1)}, ${(survey.origin[1] + y).toFixed(1)}`;
  if (!survey.globe) return grid;
  const angles = survey.degrees(x, y).map((angle, i) => `${Math.abs(angle).toFixed(6)}°${["NS", "EW"][i][+(angle < 0)]}`);
  return grid + between + angles.join(", ");
}

function showFrame({ survey, frame }) {
  const about = survey.frames[frame];
  $("slider").value = frame;
  $("slider").setAttribute("aria-valuetext", about.time);
  $("time").textContent = about.time;
  if (survey.handheld) {
    $("summary").textContent = `By a handheld, at ${about.time}:\n${about.summary}`;
    return;
  }
  $("round").textContent = about.carried ? "carried forward" : `round ${whole(about.round)}`;
  const usable = `${whole(about.usable)} of ${whole(about.planted)} stakes usable`;
  $("summary").textContent = `${usable}\n${about.clearKm2.toFixed(2)} km² of ground clear`;
  $("warning").hidden = !about.unplaced;
  $("warning").textContent = `${whole(about.unplaced)} stakes could be anywhere, so the widest gaps are uncertain too.`;
  const counts = survey.states.map((name) => (name === "lost" ? about.unpublished : 0));
  for (const state of survey.state.subarray(frame * survey.count, (frame + 1) * survey.count)) {
    if (state) counts[state - 1]++;
  }
  survey.states.forEach((name, state) => ($(`count-${name}`).textContent = whole(counts[state])));
  $("count-gps").textContent = whole(survey.gps.length);
  $("count-crevasses").textContent = about.crevasseCount;
  const clear = survey.frames.map((each) => each.clearKm2);
  drawChart($("share"), clear, Math.max(...clear) || 1, frame, survey.colours.usable);
}

function showScale({ scale }) {
  const decade = 10 ** Math.floor(Math.log10(160 / scale));
  const length = [5, 2, 1].map((step) => step * decade).find((length) => length * scale <= 160);
  $("scale-bar").style.width = `${length * scale}px`;
  $("scale-text").textContent = length >= 1000 ? `${length / 1000} km` : `${+length.toPrecision(1)} m`;
}

function showSelected({ survey, frame, selected }) {
  $("info").hidden = !selected;
  $("route").ariaPressed = String(Boolean(selected?.route));
  if (!selected) return raiseControls();
  const [[kind, what]] = Object.entries(selected);
  const describe = {
    stake: describeStake,
    crevasse: describeCrevasse,
    sighting: describeSighting,
    gap: describeGap,
    inspection: describeInspection,
    route: describeRoute,
  };
  const { title, facts, chart, values, band, colour, gpx } = describe[kind](survey, frame, what);
  const cell = (tag, text) => Object.assign(document.createElement(tag), { textContent: text });
  $("info-title").textContent = title;
  $("info-facts").replaceChildren(...facts.flatMap(([name, text]) => [cell("dt", name), cell("dd", text)]));
  $("gpx").hidden = !gpx;
  if (gpx) $("gpx").href = `data:application/gpx+xml,${encodeURIComponent(gpx)}`;
  $("chart-title").textContent = chart ?? "";
  $("chart").hidden = !chart;
  if (chart) drawChart($("chart"), values, Math.max(...(band?.high ?? values)) || 1, frame, colour, band);
  raiseControls();
}

// On a phone the card lies where the scale and the zoom buttons are, so they stand on top of it.
function raiseControls() {
  document.body.style.setProperty("--card", `${$("info").offsetHeight}px`);
}

function describeSighting(survey, frame, name) {
  const known = survey.sightings[frame].find((each) => each.name === name);
  const title = "A hazard that a crew saw";
  if (!known) return { title, facts: [["State", "not seen yet at this time"]] };
  const seen = survey.seenAt ? [["Seen", survey.seenAt[name]]] : [];
  return { title, facts: [["Note", known.note], ...seen, ["Now near", place(survey, ...known.at)], ["Id", name]] };
}

function describeGap(survey, frame, point) {
  const state = inside(survey.gapRings(frame), point) ? "links have grown or torn here, and no width is measured" : "none here at this time";
  return { title: "A possible gap", facts: [["State", state], ["At", place(survey, ...point)]] };
}

function describeInspection(survey, frame, name) {
  const known = survey.inspections[frame].find((each) => each.name === name);
  const facts = known ? [["Note", known.note], ["At", known.at], ["Until", known.until]] : [["State", "not in force at this time"]];
  return { title: "Found sound by a crew", facts };
}

function describeStake(survey, frame, stake) {
  const row = frame * survey.count + stake;
  const reaches = survey.frames.map((_, at) => at * survey.count + stake).map((row) => survey.reach(row));
  const values = reaches.map((reach) => (reach < 0 ? 10 : Math.min(reach, 10)));
  const top = Math.max(...values);
  const chart = `Reach over time, ${top < 10 ? `up to ${top.toFixed(1)}` : "cut off at 10"} m`;
  const about = { title: survey.ids[stake], chart, values, colour: survey.colours.usable };
  if (!survey.state[row]) return { ...about, facts: [["State", "no estimate yet"]] };
  const region = survey.region(row);
  const lobes = region.map(({ x, y, a, b, theta }) => {
    const bearing = (Math.round(270 - (theta * 180) / Math.PI) + 180) % 180; // of the first axis
    const shape = `${metres(a)} × ${metres(b)}, grid bearing ${bearing}°`;
    return region.length > 1 ? `${shape}\n  around ${place(survey, x, y)}` : shape;
  });
  const facts = [
    ["State", survey.stateOf(row) + (survey.gps.includes(stake) ? ", has GPS" : "")],
    ["Position", survey.stateOf(row) === "lost" ? "unknown" : place(survey, survey.x[row], survey.y[row])],
    ["Epoch", String(survey.epoch[row])],
    ["Age", duration(survey.age[row])],
    ["Reach", metres(reaches[frame])],
    ["Region", [`95%, semi-axes of ${region.length} ${region.length > 1 ? "ellipses" : "ellipse"}:`, ...lobes].join("\n")],
  ];
  if ($("show-truth").checked) {
    const [x, y] = [survey.trueX[row], survey.trueY[row]];
    const error = metres(Math.hypot(x - survey.x[row], y - survey.y[row]));
    facts.push(["Truth", `${error} off, ${survey.covers(row, x, y) ? "inside" : "outside"} the region`]);
  }
  return { ...about, facts };
}

function describeCrevasse(survey, frame, key) {
  const inFrames = survey.crevasses.map((crevasses) => crevasses.find((each) => each.key === key));
  const [known, values] = [inFrames[frame], inFrames.map((each) => each?.opening_m ?? 0)];
  const [low, high] = ["low", "high"].map((end) => inFrames.map((each) => each?.[`opening_${end}_m`] ?? 0));
  const chart = `Opening over time with its 95% interval, up to ${metres(Math.max(...high))}`;
  const about = { title: known?.id ?? key, chart, values, band: { low, high }, colour: survey.colours.crevasse };
  if (!known) return { ...about, facts: [["State", "not listed at this time"]] };
  const cm = (rate) => (100 * rate).toFixed(1);
  const facts = [
    ["State", known.state + (known.state === "suspected" ? ": replanted stakes, rough ice or a brink would give the same readings" : "")],
    ["Opened", `${metres(known.opening_m)} (${known.opening_low_m.toFixed(2)} to ${known.opening_high_m.toFixed(2)})`],
    ...(known.unmeasured ? [["Missing", known.unmeasured]] : []),
    ["Rate", known.has_rate ? `${cm(known.rate_m_per_day)} cm/day (${cm(known.low_m_per_day)} to ${cm(known.high_m_per_day)})` : "not known"],
    ...known.opened_by.map((name) => ["Open to routes", `by inspection ${name}`]),
    ["Length", `${whole(known.length_m)} m`],
    ["First seen", known.first_seen],
    ...(known.includes ? [["Includes", known.includes]] : []),
  ];
  return { ...about, facts };
}

// The shade lies between the ends of `band`, or else under the line.
function drawChart(canvas, values, top, frame, colour, band = { low: values.map(() => 0), high: values }) {
  const { pen, width, height } = fitCanvas(canvas);
  const px = (at) => (width * at) / Math.max(values.length - 1, 1);
  const points = (each) => each.map((value, at) => `${px(at)} ${height - 1 - ((height - 3) * value) / top}`);
  [pen.fillStyle, pen.strokeStyle, pen.lineWidth] = [colour, colour, 1.5];
  pen.stroke(new Path2D(`M${points(values).join("L")}`));
  pen.fillRect(Math.min(px(frame), width - 1), 0, 1, height);
  pen.globalAlpha = 0.12;
  pen.fill(new Path2D(`M${[...points(band.high), ...points(band.low).reverse()].join("L")}z`));
  pen.globalAlpha = 1;
}
