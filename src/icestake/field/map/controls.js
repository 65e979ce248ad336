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
        showSelected(view);
      }
      pending = null;
    });
  }
  pending = Boolean(pending) || panelsToo;
}

function change(changes) {
  Object.assign(view, changes);
  redraw(true);
}

function listenToPointers(canvas) {
  const held = new Map();
  let travelled = 0;
  canvas.onpointerdown = (event) => {
    canvas.setPointerCapture(event.pointerId);
    travelled = held.size ? Infinity : 0;
    held.set(event.pointerId, event);
  };
  canvas.onpointermove = (event) => {
    const at = place(view.survey, ...view.toWorld(event.x, event.y));
    $("cursor").textContent = [at, view.survey.crs].filter(Boolean).join(" · ");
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
    if (held.delete(event.pointerId) && travelled < 5) change({ selected: view.pick(event.x, event.y) });
  };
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
  if (stake < 0) return;
  const row = frame * survey.count + stake;
  if (survey.state[row]) change({ x: survey.x[row], y: survey.y[row], scale: Math.min(3, 250 / survey.reach(row)) });
  change({ selected: { stake } });
}

function start(survey) {
  view = new MapView(survey);
  $("truth-switch").hidden = !survey.trueX;
  $("show-truth").checked = Boolean(survey.trueX) && survey.showTruth;
  $("legend").open = innerWidth > 700;
  listenToPointers($("map"));
  listenToTime(survey.frames.length - 1);
  $("find").onchange = findStake;
  $("find").oninput = () => $("find").setCustomValidity("");
  $("close").onclick = () => change({ selected: null });
  $("zoom-in").onclick = () => redraw(view.zoom(2));
  $("zoom-out").onclick = () => redraw(view.zoom(0.5));
  $("zoom-fit").onclick = () => redraw(view.fit());
  $("legend").onchange = window.onresize = () => redraw(true);
  redraw(true);
}

unpack().then(start, (error) => {
  $("summary").textContent = `This map cannot be unpacked (${error.message}). The file may be cut short, or the browser from before 2023.`;
});
