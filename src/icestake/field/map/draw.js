// Draws one frame on the canvas. North is up; `scale` is pixels a metre.

const MOST_REGIONS = 3000; // beyond this many in view they merge into a blot, so only a sample is outlined
const FIXED = ["off_ice", "steep"]; // hazards that never change

function fitCanvas(canvas) {
  const ratio = window.devicePixelRatio || 1;
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  if (canvas.width !== Math.round(width * ratio)) canvas.width = Math.round(width * ratio);
  if (canvas.height !== Math.round(height * ratio)) canvas.height = Math.round(height * ratio);
  const pen = canvas.getContext("2d");
  pen.setTransform(ratio, 0, 0, ratio, 0, 0);
  pen.clearRect(0, 0, width, height);
  return { pen, width, height };
}

function pathOf(rings) {
  const path = new Path2D();
  for (const ring of rings) ring.forEach(([x, y], i) => (i ? path.lineTo(x, y) : path.moveTo(x, y)));
  return path;
}

// The part of the window that no card hides, as left, top, right and bottom.
function freeSpace() {
  const [side, info, footer] = [$("side"), $("info"), $("time-bar")].map((card) => card.getBoundingClientRect());
  const bottom = footer.height ? footer.top : innerHeight;
  if (innerWidth > 700) return [side.right, 0, info.width ? info.left : innerWidth, bottom];
  return [0, side.bottom, innerWidth, info.height ? $("scale").getBoundingClientRect().top : bottom];
}

function cornersAround({ x, y, a, b, theta }) {
  const [cos, sin] = [Math.cos(theta), Math.sin(theta)];
  const [wide, high] = [Math.hypot(a * cos, b * sin), Math.hypot(a * sin, b * cos)];
  return [[x - wide, y - high], [x + wide, y + high]];
}

class MapView {
  constructor(survey) {
    this.survey = survey;
    this.frame = survey.frames.length - 1;
    this.selected = null; // {stake}, {crevasse}, {sighting}, {gap}, {inspection} or {route}
    const areas = survey.hazards.filter(({ kind }) => FIXED.includes(kind) || (survey.handheld && kind === "crevasse"));
    this.hazards = areas.map(({ kind, rings }) => ({ kind, path: pathOf(rings) }));
    this.outline = pathOf(survey.outline);
  }

  // Shows every lobe that this frame draws.
  fit() {
    const { survey } = this;
    const points = [survey.view.slice(0, 2), survey.view.slice(2)];
    survey.eachLobe(this.frame, (row, x, y, k) =>
      points.push(...cornersAround({ x, y, a: survey.lobeA[k], b: survey.lobeB[k], theta: survey.lobeTheta[k] })),
    );
    this.show(points, Infinity);
    this.widest = this.scale / 8;
  }

  // Puts the points in the free space, at `scale` if they fit.
  show(points, scale) {
    const [[x0, y0, x1, y1], [left, top, right, bottom]] = [boundsOf(points), freeSpace()];
    const [width, height] = [right - left, bottom - top].map((room) => Math.max(room - 24, 20));
    this.scale = Math.min(width / (x1 - x0), height / (y1 - y0), scale);
    this.x = (x0 + x1 + (innerWidth - left - right) / this.scale) / 2;
    this.y = (y0 + y1 - (innerHeight - top - bottom) / this.scale) / 2;
  }

  // Moves the map only if a card hides one of the points.
  reveal(points) {
    const [left, top, right, bottom] = freeSpace();
    const [[x0, y1], [x1, y0]] = [this.toWorld(left, top), this.toWorld(right, bottom)];
    if (points.some(([x, y]) => x < x0 || x > x1 || y < y0 || y > y1)) this.show(points, this.scale);
  }

  toWorld(px, py) {
    return [this.x + (px - innerWidth / 2) / this.scale, this.y - (py - innerHeight / 2) / this.scale];
  }

  zoom(factor, px = innerWidth / 2, py = innerHeight / 2) {
    const [x, y] = this.toWorld(px, py);
    const scale = Math.min(Math.max(this.scale * factor, this.widest), 200);
    [this.x, this.y] = [x + ((this.x - x) * this.scale) / scale, y + ((this.y - y) * this.scale) / scale];
    this.scale = scale;
  }

  px(x) {
    return this.width / 2 + (x - this.x) * this.scale;
  }

  py(y) {
    return this.height / 2 - (y - this.y) * this.scale;
  }

  inView(px, py, pad) {
    return px > -pad && py > -pad && px < this.width + pad && py < this.height + pad;
  }

  draw() {
    Object.assign(this, fitCanvas($("map")));
    this.pen.lineJoin = this.pen.lineCap = "round";
    if ($("show-zones").checked) this.drawZones();
    if ($("show-regions").checked) this.drawRegions();
    if ($("show-stakes").checked) this.drawStakes();
    if ($("show-truth").checked) this.drawTruth();
    if ($("show-crevasses").checked) this.survey.crevassesAt(this.frame).forEach((line) => this.drawCrevasse(line));
    this.survey.sightings[this.frame].forEach((sighting) => this.drawSighting(sighting));
    if (this.survey.handheld) this.drawHandheld(...this.survey.handheld);
    if (this.selected?.stake !== undefined) this.drawSelected(this.frame * this.survey.count + this.selected.stake);
    if (this.selected?.route && this.frame === this.survey.frames.length - 1) this.drawRoute(this.selected.route);
  }

  // No switch hides it, and its cross shows however small its ground is.
  drawSighting({ rings, at: [x, y] }) {
    const { pen, survey } = this;
    const ground = pathOf(rings.map((ring) => ring.map(([x, y]) => [this.px(x), this.py(y)])));
    [pen.fillStyle, pen.globalAlpha] = [survey.colours.hazard, 0.35];
    pen.fill(ground, "evenodd");
    [pen.strokeStyle, pen.lineWidth, pen.globalAlpha] = [survey.colours.hazard, 1.5, 1];
    pen.stroke(ground);
    const cross = new Path2D(`M${this.px(x) - 4} ${this.py(y) - 4}l8 8m0 -8l-8 8`);
    for ([pen.strokeStyle, pen.lineWidth] of [["#fff", 6], [survey.colours.hazard, 3]]) pen.stroke(cross);
  }

  drawHandheld(x, y) {
    const { pen } = this;
    [pen.fillStyle, pen.strokeStyle, pen.lineWidth] = [this.survey.colours.ink, "#fff", 2];
    this.traceLobe({ x, y, a: 6 / this.scale, b: 6 / this.scale, theta: 0 });
    pen.fill();
    pen.stroke();
  }

  drawRoute({ ends, way = [] }) {
    const { pen, survey } = this;
    const path = pathOf([way.map(([x, y]) => [this.px(x), this.py(y)])]);
    for (const [x, y] of ends) {
      path.moveTo(this.px(x) + 4, this.py(y));
      path.arc(this.px(x), this.py(y), 4, 0, 2 * Math.PI);
    }
    for ([pen.strokeStyle, pen.lineWidth] of [["#fff", 7], [survey.colours.ink, 3]]) pen.stroke(path);
  }

  drawZones() {
    const { pen, survey, scale } = this;
    if (this.ground?.frame !== this.frame) {
      const [path, vanished, gap] = [survey.clearRings, survey.vanishedRings, survey.gapRings].map((rings) => pathOf(rings(this.frame)));
      this.ground = { frame: this.frame, path, vanished, gap };
    }
    pen.save();
    pen.transform(scale, 0, 0, -scale, this.px(0), this.py(0));
    for (const { kind, path } of [...["gap", "vanished"].map((kind) => ({ kind, path: this.ground[kind] })), ...this.hazards]) {
      [pen.fillStyle, pen.globalAlpha] = [survey.colours[kind], FIXED.includes(kind) ? 1 : 0.25];
      pen.fill(path, "evenodd");
    }
    [pen.fillStyle, pen.globalAlpha] = [survey.colours.clear, 1];
    pen.fill(this.ground.path, "evenodd");
    pen.strokeStyle = survey.colours.border;
    pen.lineWidth = 0.99 / scale / (window.devicePixelRatio || 1); // a hairline is far cheaper than a stroke
    pen.stroke(this.ground.path);
    pen.strokeStyle = survey.colours.outline;
    pen.stroke(this.outline);
    [pen.strokeStyle, pen.lineWidth] = [survey.colours.inspected, 2 / scale];
    pen.setLineDash([6 / scale, 4 / scale]);
    for (const { rings } of survey.inspections[this.frame]) pen.stroke(pathOf(rings));
    pen.restore();
  }

  drawRegions() {
    const { pen, survey, scale } = this;
    const seen = [];
    survey.eachLobe(this.frame, (row, x, y, k) => {
      const size = Math.max(survey.lobeA[k], survey.lobeB[k]) * scale;
      if (size > 2 && this.inView(this.px(x), this.py(y), size)) seen.push([row, x, y, k]);
    });
    pen.lineWidth = 1;
    for (let i = 0; i < seen.length; i += Math.ceil(seen.length / MOST_REGIONS)) {
      const [row, x, y, k] = seen[i];
      pen.fillStyle = pen.strokeStyle = survey.colours[survey.stateOf(row)];
      this.traceLobe({ x, y, a: survey.lobeA[k], b: survey.lobeB[k], theta: survey.lobeTheta[k] });
      pen.globalAlpha = 0.12;
      if (Math.max(survey.lobeA[k], survey.lobeB[k]) <= 15) pen.fill();
      pen.globalAlpha = Math.max(survey.lobeA[k], survey.lobeB[k]) <= 15 ? 0.7 : 0.25;
      pen.stroke();
    }
    pen.globalAlpha = 1;
  }

  traceLobe({ x, y, a, b, theta }) {
    this.pen.beginPath();
    this.pen.ellipse(this.px(x), this.py(y), a * this.scale, b * this.scale, -theta, 0, 2 * Math.PI);
  }

  // A stake with several places gets a dot in each, since its one point would be a guess.
  drawStakes() {
    const { pen, survey } = this;
    const size = Math.min(Math.max(19 * this.scale, 0.6), 1.3 + 10 * this.scale, 3.6);
    const dots = survey.states.map(() => []);
    survey.eachLobe(this.frame, (row, x, y) => {
      const [px, py] = [this.px(x), this.py(y)];
      if (this.inView(px, py, size)) dots[survey.state[row] - 1].push(px, py);
    });
    dots.forEach((own, state) => {
      pen.fillStyle = survey.colours[survey.states[state]];
      for (let i = 0; i < own.length; i += 2) {
        if (own.length > 4000) {
          pen.fillRect(own[i] - size / 2, own[i + 1] - size / 2, size, size);
          continue;
        }
        pen.beginPath();
        pen.arc(own[i], own[i + 1], size * 0.56, 0, 2 * Math.PI);
        pen.fill();
      }
    });
    this.drawGps();
  }

  drawGps() {
    const { pen, survey } = this;
    [pen.fillStyle, pen.strokeStyle, pen.lineWidth] = [survey.colours.ink, "#fff", 1];
    for (const stake of survey.gps) {
      const row = this.frame * survey.count + stake;
      if (!survey.state[row] || survey.reach(row) > survey.largestDrawn) continue;
      const [px, py] = [this.px(survey.x[row]), this.py(survey.y[row])];
      const mark = new Path2D(`M${px} ${py - 5.5}l5 8.5h-10z`);
      pen.fill(mark);
      pen.stroke(mark);
    }
  }

  drawTruth() {
    const { pen, survey } = this;
    const arm = Math.min(Math.max(4 * this.scale, 0.6), 4);
    pen.fillStyle = survey.colours.truth;
    for (let row = this.frame * survey.count; row < (this.frame + 1) * survey.count; row++) {
      const [px, py] = [this.px(survey.trueX[row]), this.py(survey.trueY[row])];
      if (!this.inView(px, py, arm)) continue;
      pen.fillRect(px - arm, py - 0.6, 2 * arm, 1.2);
      if (arm > 1) pen.fillRect(px - 0.6, py - arm, 1.2, 2 * arm);
    }
  }

  drawCrevasse({ line, strips, state, opening_m, length_m }) {
    const { pen } = this;
    const trace = (points) => new Path2D("M" + points.map(([x, y]) => `${this.px(x)} ${this.py(y)}`).join("L"));
    pen.fillStyle = pen.strokeStyle = this.survey.colours[state === "closed" ? "lost" : "crevasse"];
    const isMeasured = !["closed", "suspected"].includes(state);
    pen.globalAlpha = 0.14;
    for (const strip of strips) pen.fill(trace(strip));
    pen.globalAlpha = 1;
    pen.lineWidth = isMeasured ? Math.min(2 + opening_m, 6) : 2;
    pen.setLineDash(state === "suspected" ? [6, 6] : []);
    pen.stroke(trace(line));
    pen.setLineDash([]);
    if (length_m * this.scale < 25) return;
    const [x, y] = line.reduce((top, point) => (point[1] > top[1] ? point : top));
    const label = [isMeasured ? `${opening_m.toFixed(1)} m, ${state}` : state, this.px(x), this.py(y) - 9];
    [pen.font, pen.textAlign, pen.strokeStyle, pen.lineWidth] = ["600 12px system-ui, sans-serif", "center", "#fff", 4];
    pen.strokeText(...label);
    pen.fillText(...label);
  }

  drawSelected(row) {
    const { pen, survey } = this;
    pen.strokeStyle = survey.colours.ink;
    pen.lineWidth = 2;
    for (const lobe of survey.region(row)) {
      const small = Math.max(lobe.a, lobe.b) * this.scale < 7;
      this.traceLobe(small ? { ...lobe, a: 7 / this.scale, b: 7 / this.scale } : lobe);
      pen.stroke();
    }
  }

  // The recorded hazard, stake, crevasse, inspected ground or possible gap under a pixel, or null.
  pick(px, py) {
    const { survey, scale } = this;
    const [x, y] = this.toWorld(px, py);
    const sightings = survey.sightings[this.frame];
    const crossed = sightings.find(({ at }) => Math.hypot(at[0] - x, at[1] - y) * scale < 10);
    if (crossed) return { sighting: crossed.name };
    let [picked, nearest] = [null, Infinity];
    survey.eachLobe(this.frame, (row, lobeX, lobeY, k) => {
      const gap = Math.hypot(lobeX - x, lobeY - y);
      const within = gap < Math.max(12 / scale, Math.min(survey.lobeA[k], survey.lobeB[k]));
      if (within && gap < nearest) [picked, nearest] = [{ stake: row % survey.count }, gap];
    });
    for (const { line, key } of $("show-crevasses").checked ? survey.crevassesAt(this.frame) : []) {
      const gap = Math.min(...line.slice(1).map((end, i) => gapToSegment(x, y, line[i], end)));
      if (gap * scale < 8 && gap < nearest + 2 / scale) [picked, nearest] = [{ crevasse: key }, gap];
    }
    const listed = $("show-crevasses").checked ? survey.crevassesAt(this.frame) : [];
    const barred = listed.find(({ strips, opened_by }) => !opened_by.length && strips.some((strip) => inside([strip], [x, y])));
    const seen = sightings.find(({ rings }) => inside(rings, [x, y]));
    picked ??= seen && { sighting: seen.name };
    picked ??= barred && { crevasse: barred.key };
    const inspected = $("show-zones").checked && survey.inspections[this.frame].find(({ rings }) => inside(rings, [x, y]));
    picked ??= inspected ? { inspection: inspected.name } : null;
    return picked ?? ($("show-zones").checked && inside(survey.gapRings(this.frame), [x, y]) ? { gap: [x, y] } : null);
  }
}

function gapToSegment(x, y, [x0, y0], [x1, y1]) {
  const [dx, dy] = [x1 - x0, y1 - y0];
  const share = Math.min(Math.max(((x - x0) * dx + (y - y0) * dy) / (dx * dx + dy * dy || 1), 0), 1);
  return Math.hypot(x - x0 - share * dx, y - y0 - share * dy);
}
