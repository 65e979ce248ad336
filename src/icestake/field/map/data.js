// Unpacks what page.py packed. Lengths are metres from `about.origin`.

const $ = (id) => document.getElementById(id);

async function unpack() {
  const text = atob($("data").textContent);
  const packed = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) packed[i] = text.charCodeAt(i);
  const stream = new Blob([packed]).stream().pipeThrough(new DecompressionStream("deflate"));
  const bytes = new Uint8Array(await new Response(stream).arrayBuffer());
  let at = 4 + new DataView(bytes.buffer).getUint32(0, true);
  const about = JSON.parse(new TextDecoder().decode(bytes.subarray(4, at)));
  const columns = {};
  for (const [name, layout] of Object.entries(about.columns)) {
    columns[name] = unpackColumn(bytes.subarray(at), layout);
    at += layout.count * layout.planes;
  }
  return new Survey(about, columns);
}

function unpackColumn(bytes, { count, planes, step, lag }) {
  const values = new Float64Array(count);
  for (let i = 0; i < count; i++) {
    let zigzag = 0;
    for (let plane = planes - 1; plane >= 0; plane--) zigzag = zigzag * 256 + bytes[plane * count + i];
    const change = planes && bytes[i] & 1 ? -(zigzag + 1) / 2 : zigzag / 2;
    values[i] = change * step + (lag && i >= lag ? values[i - lag] : 0);
  }
  return values;
}

function runningTotal(counts) {
  const starts = new Uint32Array(counts.length + 1);
  for (let i = 0; i < counts.length; i++) starts[i + 1] = starts[i] + counts[i];
  return starts;
}

// A function from the number of a shape to its closed rings, each a list of points.
function ringsOf(columns, name) {
  const [firstRing, firstCorner] = ["Counts", "Corners"].map((part) => runningTotal(columns[name + part]));
  const span = (starts, i) => Array.from({ length: starts[i + 1] - starts[i] }, (_, k) => starts[i] + k);
  const [x, y] = [columns[`${name}X`], columns[`${name}Y`]];
  const ring = (i) => span(firstCorner, i).filter((k, at) => !at || x[k] !== x[k - 1] || y[k] !== y[k - 1]);
  return (shape) => span(firstRing, shape).map((i) => ring(i).map((k) => [x[k], y[k]]));
}

// A row is one stake in one frame: frame * count + stake.
class Survey {
  constructor(about, columns) {
    Object.assign(this, about, columns);
    this.count = this.ids.length;
    this.firstLobe = runningTotal(this.lobes);
    this.clearRings = ringsOf(columns, "clear");
    this.walkable = Array.from(this.walkableCounts, (_, i) => i).map(ringsOf(columns, "walkable"));
    this.firm = ringsOf(columns, "firm")(0); // the newest clear ground, rounded inward
    this.words = (this.wordsUntil ?? []).map((until, i) => ({ until, rings: ringsOf(columns, "word")(i) }));
    this.outline = ringsOf(columns, "outline")(0);
    this.vanishedRings = ringsOf(columns, "vanished");
    const inspectedRings = ringsOf(columns, "inspected");
    this.inspections.flat().forEach((inspection, i) => (inspection.rings = inspectedRings(i)));
    const seenRings = ringsOf(columns, "seen");
    this.sightings.flat().forEach((sighting, i) => (sighting.rings = seenRings(i)));
    this.gapRings = ringsOf(columns, "gap");
    const hazardRings = ringsOf(columns, "hazard");
    this.hazards.forEach((hazard, i) => (hazard.rings = hazardRings(i)));
  }

  // Latitude and longitude.
  degrees(x, y) {
    const [u, v] = [x / this.globe.size[0], y / this.globe.size[1]];
    const polynomial = (terms, at) => terms.reduceRight((sum, term) => sum * at + term, 0);
    const [a, b, c] = this.globe.axes.map((rows) => polynomial(rows.map((row) => polynomial(row, v)), u));
    return [Math.atan2(c, Math.hypot(a, b)), Math.atan2(b, a)].map((angle) => (angle * 180) / Math.PI);
  }

  stateOf(row) {
    return this.states[this.state[row] - 1];
  }

  region(row) {
    const lobes = [];
    for (let k = this.firstLobe[row]; k < this.firstLobe[row + 1]; k++) {
      const [x, y] = [this.x[row] + this.lobeX[k], this.y[row] + this.lobeY[k]];
      lobes.push({ x, y, a: this.lobeA[k], b: this.lobeB[k], theta: this.lobeTheta[k] });
    }
    return lobes;
  }

  reach(row) {
    const each = (lobe) => Math.hypot(lobe.x - this.x[row], lobe.y - this.y[row]) + Math.max(lobe.a, lobe.b);
    return Math.max(...this.region(row).map(each));
  }

  covers(row, x, y) {
    return this.region(row).some((lobe) => {
      const [dx, dy, cos, sin] = [x - lobe.x, y - lobe.y, Math.cos(lobe.theta), Math.sin(lobe.theta)];
      return Math.hypot((dx * cos + dy * sin) / lobe.a, (dy * cos - dx * sin) / lobe.b) <= 1;
    });
  }

  // Calls visit(row, x, y, lobe) for each lobe that is small enough to draw.
  eachLobe(frame, visit) {
    for (let row = frame * this.count; row < (frame + 1) * this.count; row++) {
      for (let k = this.firstLobe[row]; k < this.firstLobe[row + 1]; k++) {
        if (Math.max(this.lobeA[k], this.lobeB[k]) > this.largestDrawn) continue;
        visit(row, this.x[row] + this.lobeX[k], this.y[row] + this.lobeY[k], k);
      }
    }
  }

  crevassesAt(frame) {
    return this.crevasses[frame];
  }
}
