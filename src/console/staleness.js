// The indicator in the header. It describes what is on screen, so it counts on between updates, and
// goes on counting when they fail.

const LATE_SECONDS = 10;
const element = document.querySelector("#staleness");
let shown = null;

function troubleOf(staleness) {
  if (!staleness.confirmed) return "node cut off";
  if (staleness.recovering) return "recovering";
  if (staleness.refusing) return "refusing ingest";
  return staleness.refreshing ? "refreshing" : "";
}

function draw() {
  if (!shown) return;
  const { version, staleness } = shown.version;
  const seconds = (staleness.seconds ?? Infinity) + (performance.now() - shown.askedAt) / 1000;
  const trouble = troubleOf(staleness);
  const bound = Number.isFinite(seconds) ? `at most ${Math.ceil(seconds)} s stale` : "staleness unknown";
  const parts = [`Version ${version}`, bound, trouble];
  element.textContent = parts.filter(Boolean).join(" · ");
  element.title = staleness.refusal || `${staleness.batches_behind ?? "An unknown number of"} batches behind`;
  element.className = trouble || seconds > LATE_SECONDS ? "late" : "fresh";
}

// `askedAt` is performance.now() from before the version was requested.
export function showStaleness(version, askedAt) {
  shown = version && { version, askedAt };
  if (!version) element.textContent = "No version yet";
  draw();
}

setInterval(draw, 250);
