// A page that `map --watch` rewrites. It reloads itself, keeps its view, and says so if the rewriting has stopped.

const STALE_TURNS = 3;
const LEAST_STALE_S = 300;

function keepCurrent(survey) {
  const { written, every } = survey.watch;
  const age = Date.now() / 1000 - written;
  $("stale").hidden = age < Math.max(STALE_TURNS * every, LEAST_STALE_S);
  $("stale").textContent = `This map is no longer kept current. It was written ${whole(age / 60)} minutes ago.`;
  if (history.state) restoreView(survey, history.state);
  setInterval(reload, 1000 * Math.min(every, 60));
}

// Even while it shows the past, since one tap leads from there to a route at the newest time.
function reload() {
  const { survey, frame, x, y, scale, selected } = view;
  const past = frame < survey.frames.length - 1 ? survey.frames[frame].t : Infinity;
  const kept = selected?.route ? { route: { ends: selected.route.ends } } : selected;
  history.replaceState({ origin: survey.origin, x, y, scale, past, selected: kept }, "");
  location.reload();
}

// A route is found anew, so that one which has been cut says so.
function restoreView(survey, { origin, past, selected, ...place }) {
  if (String(origin) !== String(survey.origin)) return;
  const ends = selected?.route?.ends;
  const frame = Math.max(survey.frames.findLastIndex(({ t }) => !(t > past)), 0);
  change({ ...place, frame, selected: ends?.length ? { route: { ends, ...findRoute(survey, ends) } } : selected });
}
