// The shortest way inside polygons: A* over the corners that jut into them. A leg is tested for sight only when it is
// the best left, and no leg touches an edge, so a way that starts inside stays inside.

const NUDGE_M = 0.05; // a way passes a corner this far off
const CELL_M = 50; // of the grid that edges are filed in
const [SMALL_HOLE_M, CORRIDOR_M, WIDENING] = [150, 40, 1.5];

const cross = (ax, ay, bx, by) => ax * by - ay * bx;

function inside(rings, [x, y]) {
  let odd = false;
  for (const ring of rings) {
    for (let i = 1; i < ring.length; i++) {
      const [[x0, y0], [x1, y1]] = [ring[i - 1], ring[i]];
      if (y0 > y !== y1 > y && x < x0 + ((y - y0) * (x1 - x0)) / (y1 - y0)) odd = !odd;
    }
  }
  return odd;
}

function boundsOf(points) {
  const grow = ([x0, y0, x1, y1], [x, y]) => [Math.min(x0, x), Math.min(y0, y), Math.max(x1, x), Math.max(y1, y)];
  return points.reduce(grow, [Infinity, Infinity, -Infinity, -Infinity]);
}

// Calls visit(cell) for every cell that a leg touches, from its start on, until one call returns true.
function someCell(ax, ay, bx, by, visit) {
  const [first, last, slope] = [Math.floor(ax / CELL_M), Math.floor(bx / CELL_M), (by - ay) / (bx - ax)];
  const [east, north] = [bx >= ax ? 1 : -1, by >= ay ? 1 : -1];
  for (let column = first, y = ay; ; column += east) {
    const leaving = column === last ? by : ay + slope * ((column + (east > 0)) * CELL_M - ax);
    const stop = Math.floor(leaving / CELL_M + north * 1e-6);
    for (let row = Math.floor(y / CELL_M - north * 1e-6); (stop - row) * north >= 0; row += north) {
      if (visit(column * 65536 + row)) return true;
    }
    if (column === last) return false;
    y = leaving;
  }
}

class Fence {
  cells = new Map();

  constructor(rings) {
    rings.forEach((ring) =>
      ring.slice(1).forEach(([qx, qy], i) => {
        const edge = { px: ring[i][0], py: ring[i][1], qx, qy };
        someCell(edge.px, edge.py, qx, qy, (cell) => void (this.cells.get(cell)?.push(edge) ?? this.cells.set(cell, [edge])));
      }),
    );
  }

  blocks({ x: ax, y: ay }, { x: bx, y: by }) {
    const [dx, dy] = [bx - ax, by - ay];
    const meets = ({ px, py, qx, qy }) =>
      cross(dx, dy, px - ax, py - ay) * cross(dx, dy, qx - ax, qy - ay) <= 0 &&
      cross(qx - px, qy - py, ax - px, ay - py) * cross(qx - px, qy - py, bx - px, by - py) <= 0;
    return someCell(ax, ay, bx, by, (cell) => this.cells.get(cell)?.some(meets));
  }
}

// The ground lies to the left of each ring. (ux, uy) and (vx, vy) run along a corner's two sides.
function juttingCorners(rings) {
  const side = ([x, y], [toX, toY]) => [toX - x, toY - y].map((d) => d / Math.hypot(toX - x, toY - y));
  return rings.flatMap((ring) =>
    ring.slice(1).flatMap((point, i) => {
      const [[ux, uy], [vx, vy]] = [side(point, ring[i]), side(point, ring[i + 2] ?? ring[1])];
      if (!(cross(ux, uy, vx, vy) > 0)) return [];
      const out = NUDGE_M / Math.hypot(ux + vx, uy + vy);
      return [{ x: point[0] - out * (ux + vx), y: point[1] - out * (uy + vy), ux, uy, vx, vy }];
    }),
  );
}

// A taut way only grazes a corner: neither side lies across the leg by more than the nudges can turn it.
function grazes({ ux, uy, vx, vy }, dx, dy) {
  const u = cross(dx, dy, ux, uy);
  const v = cross(dx, dy, vx, vy);
  return u * v >= 0 || Math.min(Math.abs(u), Math.abs(v)) < 2 * NUDGE_M;
}

class Heap {
  items = [];

  push(item) {
    let at = this.items.length;
    for (let up; at && this.items[(up = (at - 1) >> 1)].cost > item.cost; at = up) this.items[at] = this.items[up];
    this.items[at] = item;
  }

  pop() {
    const { items } = this;
    const [top, last] = [items[0], items.pop()];
    let at = 0;
    for (let down; (down = 2 * at + 1) < items.length; at = down) {
      if (items[down + 1]?.cost < items[down].cost) down++;
      if (items[down].cost >= last.cost) break;
      items[at] = items[down];
    }
    if (items.length) items[at] = last;
    return top;
  }
}

const gap = (a, b) => Math.sqrt((a.x - b.x) ** 2 + (a.y - b.y) ** 2);

// For each edge within `reach` of a point, the place just inside the edge that is nearest to it.
function footholds(rings, from, reach) {
  return rings.flatMap((ring) =>
    ring.slice(1).flatMap(([x1, y1], i) => {
      const [x0, y0] = ring[i];
      const length = Math.hypot(x1 - x0, y1 - y0);
      const [ux, uy] = [(x1 - x0) / length, (y1 - y0) / length];
      const along = Math.min(Math.max((from.x - x0) * ux + (from.y - y0) * uy, 2 * NUDGE_M), length - 2 * NUDGE_M);
      const foot = { x: x0 + along * ux - NUDGE_M * uy, y: y0 + along * uy + NUDGE_M * ux };
      return gap(from, foot) <= reach ? [{ ...foot, gap: gap(from, foot) }] : [];
    }),
  );
}

// The last leg of the shortest way that is no longer than `longest`, or null.
function search(fence, corners, from, to, longest) {
  const waiting = [to, ...corners].filter((corner) => gap(from, corner) + gap(corner, to) <= longest);
  const [heap, done] = [new Heap(), new Set()];
  for (let leg = { corner: from, walked: 0 }; leg; leg = heap.pop()) {
    const { corner: here, before, walked } = leg;
    if (before && (done.has(here) || fence.blocks(before.corner, here))) continue;
    if (here === to) return leg;
    done.add(here);
    if (before) waiting.splice(waiting.indexOf(here), 1);
    for (const corner of waiting) {
      const dx = corner.x - here.x;
      const dy = corner.y - here.y;
      if (!grazes(here, dx, dy) || !grazes(corner, dx, dy)) continue;
      const reached = walked + gap(here, corner);
      const cost = reached + gap(corner, to);
      if (cost <= longest) heap.push({ corner, before: leg, walked: reached, cost });
    }
  }
  return null;
}

function distanceTo(way, x, y) {
  return way.slice(1).reduce((least, [x1, y1], i) => {
    const [dx, dy, px, py] = [x1 - way[i][0], y1 - way[i][1], x - way[i][0], y - way[i][1]];
    const along = Math.min(Math.max((px * dx + py * dy) / (dx * dx + dy * dy || 1), 0), 1);
    return Math.min(least, Math.hypot(px - along * dx, py - along * dy));
  }, Infinity);
}

// Small holes are ignored until a way comes near them: a shortest way that misses them all is shortest with them.
// Short detours are tried first, which leaves most corners out.
function shortestWay(rings, start, end) {
  const [from, to] = [start, end].map(([x, y]) => ({ x, y, ux: 0, uy: 0, vx: 0, vy: 0 }));
  const whole = new Fence(rings);
  const holes = rings.map((ring, i) => {
    const [x0, y0, x1, y1] = boundsOf(ring);
    const radius = Math.hypot(x1 - x0, y1 - y0) / 2;
    return { ring, x: (x0 + x1) / 2, y: (y0 + y1) / 2, radius, heeded: !i || 2 * radius > SMALL_HOLE_M };
  });
  for (let corridor = CORRIDOR_M, least = gap(from, to) + 1; ; corridor *= WIDENING) {
    const heeded = holes.filter((hole) => hole.heeded).map((hole) => hole.ring);
    const [fence, corners] = [new Fence(heeded), juttingCorners(heeded)];
    let last = null;
    for (const detour of [0.002, 0.01, 0.05, 0.3, 1, Infinity]) last ??= search(fence, corners, from, to, (1 + detour) * least);
    if (!last) return null;
    let [way, isFree] = [[], true];
    for (let leg = last; leg; leg = leg.before) {
      way.unshift([leg.corner.x, leg.corner.y]);
      isFree &&= !leg.before || !whole.blocks(leg.before.corner, leg.corner);
    }
    if (isFree) return way;
    for (const hole of holes) hole.heeded ||= distanceTo(way, hole.x, hole.y) <= corridor + hole.radius;
    least = last.walked + 1;
  }
}
