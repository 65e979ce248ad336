// A page that `map --watch` rewrites. It reloads itself, keeps its view, and says so if the rewriting has stopped.

const STALE_TURNS = 3;
const LEAST_STALE_S = 300;

function keepCurrent(survey) {
  const { written, every } = survey.watch;
  const age = Date.now() / 1000 - written;
  $("stale").hidden = age < Math.max(STALE_TURNS * every, LEAST_STALE_S);
  $("stale").textContent = `This map is no longer kept current. It was written ${whole(age / 60)} minutes ago.`;
  if (history.state) restoreView(survey, history.state);
  setInterval(reloadUnlessBusy, 1000 * Math.min(every, 60));
}

function reloadUnlessBusy() {
  const { survey, frame, x, y, scale, selected } = view;
  if (frame < survey.frames.length - 1) return; // someone is looking at the past
  const kept = selected?.route ? { route: { ends: selected.route.ends } } : selected;
  history.replaceState({ origin: survey.origin, x, y, scale, selected: kept }, "");
  location.reload();
}

// A route is found anew, so that one which has been cut says so.
function restoreView(survey, { origin, selected, ...place }) {
  if (String(origin) !== String(survey.origin)) return;
  const ends = selected?.route?.ends;
  change({ ...place, selected: ends?.length ? { route: { ends, ...findRoute(survey, ends) } } : selected });
}
