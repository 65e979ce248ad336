// Mouse, touch and keyboard. Every change asks for one redraw at the next screen refresh.

let view;
let pending = null;

function redraw(panelsToo = false) {
  if (pending === null) {
    requestAnimationFrame(() => {
      view.draw();
      showScale(view);
      if (pending) {
        document.body.classList.toggle("zoned", $("show-zones").checked);
        showFrame(view);
      }
      pending = null;
    });
  }
  pending = Boolean(pending) || panelsToo;
}

// The card is filled at once, so that callers can steer clear of it.
function change(changes) {
  Object.assign(view, changes);
  showSelected(view);
  if ("selected" in changes) $("info").scrollTop = 0;
  redraw(true);
}

function showCursor({ x, y }) {
  $("cursor").textContent = place(view.survey, ...view.toWorld(x, y), view.survey.crs ? ` · ${view.survey.crs}\n` : "");
}

function tap({ x, y }) {
  const [point, route] = [view.toWorld(x, y), view.selected?.route];
  if (route) {
    const ends = route.ends.length === 1 && !route.why ? [...route.ends, point] : [point];
    change({ frame: view.survey.frames.length - 1, selected: { route: { ends, ...findRoute(view.survey, ends) } } });
    if (view.selected.route.way) view.reveal(view.selected.route.way);
  } else {
    change({ selected: view.pick(x, y) });
    if (view.selected) view.reveal([point]);
  }
}

function listenToPointers(canvas) {
  const held = new Map();
  let [travelled, tapped] = [0, null];
  canvas.onpointerdown = (event) => {
    canvas.setPointerCapture(event.pointerId);
    travelled = held.size ? Infinity : 0;
    held.set(event.pointerId, event);
    showCursor(event);
  };
  canvas.onpointermove = (event) => {
    showCursor(event);
    const before = held.get(event.pointerId);
    if (!before) return;
    const other = [...held.values()].find((each) => each !== before);
    held.set(event.pointerId, event);
    const [dx, dy] = [event.x - before.x, event.y - before.y];
    travelled += Math.hypot(dx, dy);
    view.x -= dx / view.scale / held.size;
    view.y += dy / view.scale / held.size;
    if (other) {
      const spread = (finger) => Math.hypot(finger.x - other.x, finger.y - other.y) || 1;
      view.zoom(spread(event) / spread(before), (event.x + other.x) / 2, (event.y + other.y) / 2);
    }
    redraw();
  };
  canvas.onpointercancel = (event) => held.delete(event.pointerId);
  canvas.onpointerup = (event) => {
    tapped = held.delete(event.pointerId) && travelled < (event.pointerType === "touch" ? 12 : 5) && event;
  };
  // A card that opened any sooner would take the click that follows a touch.
  canvas.onclick = () => void (tapped && tap(tapped));
  canvas.onwheel = (event) => {
    event.preventDefault();
    view.zoom(Math.exp(-event.deltaY * (event.deltaMode ? 0.05 : 0.002)), event.x, event.y);
    redraw();
  };
  canvas.onkeydown = ({ key }) => {
    const [dx, dy] = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] }[key] ?? [0, 0];
    view.zoom({ "+": 1.5, "=": 1.5, "-": 1 / 1.5 }[key] ?? 1);
    change({ x: view.x + (80 * dx) / view.scale, y: view.y + (80 * dy) / view.scale });
    if (key === "Escape") change({ selected: null });
  };
}

function listenToTime(last) {
  let timer = null;
  const stop = () => {
    clearInterval(timer);
    [timer, $("play").textContent, $("play").ariaLabel] = [null, "▶", "Play"];
  };
  $("slider").max = last;
  $("slider").oninput = () => {
    stop();
    change({ frame: Number($("slider").value) });
  };
  $("play").onclick = () => {
    if (timer) return stop();
    if (view.frame === last) change({ frame: 0 });
    [$("play").textContent, $("play").ariaLabel] = ["❚❚", "Pause"];
    const advance = () => (view.frame < last ? change({ frame: view.frame + 1 }) : stop());
    timer = setInterval(advance, Math.min(10000 / (last + 1), 400));
  };
}

function findStake() {
  const { survey, frame } = view;
  const [input, wanted] = [$("find"), $("find").value];
  const exact = survey.ids.indexOf(wanted);
  const stake = exact >= 0 ? exact : survey.ids.findIndex((id) => id.toLowerCase() === wanted.trim().toLowerCase());
  input.setCustomValidity(stake < 0 && wanted ? "No stake has this id." : "");
  input.reportValidity();
  if (stake < 0) return wanted && change({ selected: null });
  const row = frame * survey.count + stake;
  if (innerWidth <= 700) $("legend").open = false;
  change({ selected: { stake } });
  if (survey.state[row]) view.show(survey.region(row).flatMap(cornersAround), 3);
}

function start(survey) {
  view = new MapView(survey);
  for (const kind of FIXED) $(`key-${kind}`).hidden = !survey.hazards.some((hazard) => hazard.kind === kind);
  $("key-vanished").hidden = !survey.vanishedCounts.some(Boolean);
  $("key-hazard").hidden = !survey.sightings.flat().length;
  $("key-gap").hidden = !survey.gapCounts.some(Boolean);
  $("key-inspected").hidden = !survey.inspections.flat().length;
  $("key-handheld").hidden = !survey.handheld;
  document.body.classList.toggle("handheld", Boolean(survey.handheld));
  $("truth-switch").hidden = !survey.trueX;
  $("show-truth").checked = Boolean(survey.trueX) && survey.showTruth;
  $("legend").open = innerWidth > 700;
  listenToPointers($("map"));
  listenToTime(survey.frames.length - 1);
  $("find").onchange = findStake;
  $("find").onkeydown = ({ key }) => void (key === "Enter" && findStake());
  $("route").onclick = () => {
    if (innerWidth <= 700) $("legend").open = false;
    change({ frame: survey.frames.length - 1, selected: view.selected?.route ? null : { route: { ends: [] } } });
  };
  $("find").oninput = () => $("find").setCustomValidity("");
  $("close").onclick = () => change({ selected: null });
  $("zoom-in").onclick = () => redraw(view.zoom(2));
  $("zoom-out").onclick = () => redraw(view.zoom(0.5));
  $("zoom-fit").onclick = () => redraw(view.fit());
  $("legend").onchange = window.onresize = () => change({});
  $("legend").querySelector("summary").onclick = () => void (innerWidth <= 700 && change({ selected: null }));
  showFrame(view);
  view.fit();
  if (survey.watch) keepCurrent(survey);
  redraw(true);
}

// The data comes last in the file, so that this runs however much of it is missing.
$("summary").textContent = "Unpacking…";
document.addEventListener("DOMContentLoaded", () =>
  unpack().then(start, () => {
    $("summary").textContent = "This map cannot be unpacked. The file is cut short or damaged, or the browser is from before 2023.";
  }),
);
