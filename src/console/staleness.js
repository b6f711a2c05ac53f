// Says how old the figures on screen may be. A node states a bound when it answers, and the bound
// grows from then on, whether or not later requests succeed.

import { caveat } from "./dom.js";
import { count } from "./format.js";

const LATE_SECONDS = 10;
const indicator = document.querySelector("#staleness");

let shown; // The page's version and its bound. Undefined while the page has none.
let cards = []; // The same for each card of cells on the page, with the `note` that states it.
let condition; // The node's `trouble` and its `cause`. Undefined until it has been asked.

// Returns a function that gives the seconds since this call. One clock stands still while the
// computer sleeps, and the other may be set back, so the larger difference counts.
export function startStopwatch() {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall) / 1000;
}

function secondsOf({ seconds, stopwatch }) {
  return (seconds ?? Infinity) + stopwatch();
}

function wordsFor(seconds) {
  return Number.isFinite(seconds) ? `at most ${Math.ceil(seconds)} s stale` : "staleness unknown";
}

function draw() {
  if (!condition) return;
  const { trouble, cause } = condition;
  const parts = shown ? [`Version ${shown.version}`, wordsFor(secondsOf(shown))] : ["No version"];
  indicator.textContent = [...parts, trouble].filter(Boolean).join(" · ");
  indicator.title = cause;
  if (trouble || (shown && secondsOf(shown) > LATE_SECONDS)) indicator.className = "late";
  else indicator.className = shown ? "fresh" : "";
  for (const it of cards) {
    it.note.hidden = it.version >= shown?.version;
    it.note.textContent = `These counts are of version ${count(it.version)}: ${wordsFor(secondsOf(it))}.`;
  }
}

function troubleOf(staleness) {
  if (!staleness.confirmed) return "node cut off";
  if (staleness.recovering) return "recovering";
  if (staleness.refusing) return "refusing ingest";
  return staleness.refreshing ? "refreshing" : "";
}

// Shows what the node said of itself with its latest version, which the page may not show yet.
export function showCondition(latest) {
  const staleness = latest?.staleness ?? { confirmed: true, batches_behind: 0 };
  const behind = `${staleness.batches_behind ?? "An unknown number of"} batches behind`;
  condition = { trouble: troubleOf(staleness), cause: staleness.refusal || behind };
  draw();
}

export function showFailure(error) {
  const trouble = { 401: "not signed in", 403: "not signed in", 503: "node cut off" }[error.status];
  condition = { trouble: trouble ?? "no answer", cause: error.message };
  draw();
}

// No figure on the page is older than this version. The stopwatch began before it was requested.
export function showVersion(version, stopwatch) {
  shown = version ? { version: version.version, seconds: version.staleness.seconds, stopwatch } : undefined;
  draw();
}

// Cells are not read again with each version, so this note appears once the page has passed them.
export function noteOnCells({ version, seconds, stopwatch }) {
  const note = caveat("");
  cards = [...cards.filter((it) => it.note.isConnected), { version, seconds, stopwatch, note }];
  draw();
  return note;
}

setInterval(draw, 250);
