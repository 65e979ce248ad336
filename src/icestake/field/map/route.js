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

// Long legs get points along them, so that a GPS unit's own straight lines stay on the route.
function gpxOf(survey, way) {
  const points = way.flatMap(([x, y], i) => {
    const [toX, toY] = way[i + 1] ?? [x, y];
    const steps = Math.ceil(Math.hypot(toX - x, toY - y) / 500) || 1;
    return Array.from({ length: steps }, (_, k) => [x + ((toX - x) * k) / steps, y + ((toY - y) * k) / steps]);
  });
  const rows = points.map((point, i) => {
    const [lat, lon] = survey.degrees(...point).map((angle) => angle.toFixed(8));
    return `<rtept lat="${lat}" lon="${lon}"><name>${i + 1}</name></rtept>`;
  });
  const head = '<gpx version="1.1" creator="icestake" xmlns="http://www.topografix.com/GPX/1/1">';
  const name = `<name>route at ${survey.frames.at(-1).time}</name>`;
  return ['<?xml version="1.0" encoding="UTF-8"?>', head, "<rte>", name, ...rows, "</rte>", "</gpx>", ""].join("\n");
}

// What the command says of a way.
function cautions(survey, way) {
  const points = way.map(([x, y]) => ({ x, y }));
  const word = survey.words.find(({ rings }) => {
    const fence = new Fence(rings);
    return inside(rings, way[0]) || points.slice(1).some((point, i) => fence.blocks(points[i], point));
  });
  let silent = 0;
  for (let row = (survey.frames.length - 1) * survey.count; row < survey.frames.length * survey.count; row++) {
    silent += survey.stateOf(row) === "silent" && distanceTo(way, survey.x[row], survey.y[row]) <= survey.silentWithin;
  }
  return [
    word && `Stakes vouch for this way until ${word.until}.`,
    survey.caution,
    silent && `The way passes ${whole(silent)} silent stakes, which would not report a new crevasse.`,
  ].filter(Boolean);
}

function describeRoute(survey, { ends, way, why }) {
  const facts = ends.map((point, i) => [["From", "To"][i], place(survey, ...point)]);
  if (why) return { title: "No route", facts: [["Why", why], ...facts] };
  if (!way) return { title: ends.length ? "Tap the destination" : "Tap the start", facts };
  const length = way.slice(1).reduce((sum, [x, y], i) => sum + Math.hypot(x - way[i][0], y - way[i][1]), 0);
  facts.push(["Margin", `${survey.margin} m, on the ground as it was at ${survey.frames.at(-1).time}`]);
  facts.push(...cautions(survey, way).map((text) => ["Caution", text]));
  if (!survey.globe) facts.push(["GPX", "none: the survey has no CRS"]);
  return { title: `Route: ${whole(length / survey.mapScale)} m`, facts, gpx: survey.globe && gpxOf(survey, way) };
}
