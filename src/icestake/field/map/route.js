// A route between two taps, over the ground that is clear in the newest frame.

// Returns {way}, or {why} there is none.
function findRoute(survey, ends) {
  const [clear, entries] = [survey.firm, []];
  for (const [i, point] of ends.entries()) {
    const name = ["the start", "the destination"][i];
    const hazard = survey.hazards.find(({ rings }) => inside(rings, point));
    if (hazard) return { why: `${name} is on or beside ${hazard.what} (${hazard.name})` };
    if (!inside(clear, point)) return { why: `${name} is on uncertain ground` };
    entries.push(stepIn(survey, clear, point));
    if (!entries[i]) return { why: `the clear ground at ${name} is too narrow for a ${survey.margin} m margin` };
  }
  if (ends.length < 2) return {};
  const [first, last] = entries;
  const corners = first.piece === last.piece && shortestWay(first.piece, first.steps.at(-1), last.steps.at(-1));
  if (!corners) return { why: `no clear ground joins the two with a ${survey.margin} m margin` };
  return { way: [...first.steps.slice(0, -1), ...corners, ...last.steps.slice(0, -1)] };
}

// The walkable piece that an end is in or beside, and the steps from that end into it, which stay on clear ground.
function stepIn({ walkable, longestStep }, clear, point) {
  const home = walkable.find((rings) => inside(rings, point));
  if (home) return { piece: home, steps: [point] };
  const [[x, y], fence] = [point, new Fence(clear)];
  const near = walkable.flatMap((piece) => footholds(piece, { x, y }, longestStep).map((foot) => ({ piece, foot })));
  near.sort((a, b) => a.foot.gap - b.foot.gap);
  const best = near.find(({ piece, foot }) => inside(piece, [foot.x, foot.y]) && !fence.blocks({ x, y }, foot));
  return best && { piece: best.piece, steps: [point, [best.foot.x, best.foot.y]] };
}

function pointsAlong(way, most) {
  return way.flatMap(([x, y], i) => {
    const [toX, toY] = way[i + 1] ?? [x, y];
    const steps = Math.ceil(Math.hypot(toX - x, toY - y) / most) || 1;
    return Array.from({ length: steps }, (_, k) => [x + ((toX - x) * k) / steps, y + ((toY - y) * k) / steps]);
  });
}

// Long legs get points along them, so that a GPS unit's own straight lines stay on the route.
function gpxOf(survey, way) {
  const rows = pointsAlong(way, 500).map((point, i) => {
    const [lat, lon] = survey.degrees(...point).map((angle) => angle.toFixed(8));
    return `<rtept lat="${lat}" lon="${lon}"><name>${i + 1}</name></rtept>`;
  });
  const head = '<gpx version="1.1" creator="icestake" xmlns="http://www.topografix.com/GPX/1/1">';
  const name = `<name>route at ${survey.frames.at(-1).time}</name>`;
  return ['<?xml version="1.0" encoding="UTF-8"?>', head, "<rte>", name, ...rows, "</rte>", "</gpx>", ""].join("\n");
}

function ageText(seconds) {
  const minutes = Math.ceil(seconds / 60);
  const [days, hours] = [Math.floor(minutes / 1440), Math.floor(minutes / 60) % 24];
  const two = (number) => String(number).padStart(2, "0");
  return days ? `${days} d ${two(hours)} h${minutes % 60 ? ` ${two(minutes % 60)} min` : ""}` : `${hours} h ${two(minutes % 60)} min`;
}

// As reading_age.py finds it: the median age of the links round a point of the way, where that is greatest.
function readingsAge(survey, way) {
  const [first, near] = [(survey.frames.length - 1) * survey.count, survey.linksWithin];
  const endOf = (stake) => [survey.x[first + stake], survey.y[first + stake]];
  const links = Array.from(survey.linkAge, (age, i) => ({ age, a: endOf(survey.linkA[i]), b: endOf(survey.linkB[i]) }));
  const beside = links.filter(({ a }) => distanceTo(way, ...a) <= 8 * near);
  const ages = pointsAlong(way, near).map(([x, y]) => {
    const gaps = beside.map(({ a, b }) => gapToSegment(x, y, a, b));
    const within = Math.max(near, gaps.reduce((least, gap) => Math.min(least, gap), Infinity));
    if (within > 2 * near) return Infinity;
    const own = beside.filter((_, i) => gaps[i] <= within).map(({ age }) => age).sort((a, b) => a - b);
    return (own[(own.length - 1) >> 1] + own[own.length >> 1]) / 2;
  });
  if (ages.includes(Infinity)) return "No range has been read along part of the way, so no gap would show there.";
  return `Readings along the way are up to ${ageText(Math.max(...ages))} old. A gap that has opened since may not show.`;
}

// What the command says of a way.
function cautions(survey, way) {
  const points = way.map(([x, y]) => ({ x, y }));
  const isOnTheWay = ({ rings }) => {
    const fence = new Fence(rings);
    return inside(rings, way[0]) || points.slice(1).some((point, i) => fence.blocks(points[i], point));
  };
  const [word, inspected] = [survey.words.find(isOnTheWay), survey.inspections.at(-1).filter(isOnTheWay)];
  let [silent, unheard] = [0, 0];
  for (let row = (survey.frames.length - 1) * survey.count; row < survey.frames.length * survey.count; row++) {
    if (survey.stateOf(row) !== "silent" || distanceTo(way, survey.x[row], survey.y[row]) > survey.silentWithin) continue;
    [silent, unheard] = [silent + 1, Math.max(unheard, survey.age[row])];
  }
  return [
    word && `Stakes vouch for this way until ${word.until}.`,
    survey.caution,
    survey.linkA && readingsAge(survey, way),
    silent && `The way passes ${whole(silent)} silent stakes, unheard for up to ${ageText(unheard)}, which would not report a new crevasse.`,
    ...inspected.map(({ age, note }) => `The way crosses ground that a crew found sound ${ageText(age)} ago: ${note}`),
  ].filter(Boolean);
}

function describeRoute(survey, frame, { ends, way, why }) {
  if (frame < survey.frames.length - 1) {
    const why = `routes are for the newest time, ${survey.frames.at(-1).time}. Slide back to it`;
    return { title: "No route at this time", facts: [["Why", why]] };
  }
  const facts = ends.map((point, i) => [["From", "To"][i], place(survey, ...point)]);
  if (why) return { title: "No route", facts: [["Why", why], ...facts] };
  if (!way) return { title: ends.length ? "Tap the destination" : "Tap the start", facts };
  const length = way.slice(1).reduce((sum, [x, y], i) => sum + Math.hypot(x - way[i][0], y - way[i][1]), 0);
  facts.push(["Margin", `${survey.margin} m, on the ground as it was at ${survey.frames.at(-1).time}`]);
  facts.push(...cautions(survey, way).map((text) => ["Caution", text]));
  if (!survey.globe) facts.push(["GPX", "none: the survey has no CRS"]);
  return { title: `Route: ${whole(length / survey.mapScale)} m`, facts, gpx: survey.globe && gpxOf(survey, way) };
}
