// Routes by the URL's fragment, and keeps the page current.
//
// A page is made by a function (refresh, argument) and has an `element` and an async
// `update(version, cluster)`. It calls `refresh` when the user has changed what it should show.

import { forgetToken, getCaller, getCluster, getLatest, hasToken, keepDraftsOf, send, useToken } from "./api.js";
import { isBound, setCaller } from "./caller.js";
import { campaignPage, campaignsPage, patternsPage } from "./campaigns.js";
import { changesPage } from "./changes.js";
import { componentPage, componentsPage } from "./components.js";
import { findingPage } from "./finding.js";
import { findingsPage } from "./findings.js";
import { forgetHosts } from "./hosts.js";
import { knownGoodPage } from "./known_good.js";
import { lookupPage } from "./lookup.js";
import { nodesPage } from "./nodes.js";
import { noveltyPage } from "./novelty.js";
import { queryPage } from "./query.js";
import { goTo, readAgain } from "./reading.js";
import { finishSignIn, isOffered, startSignIn } from "./sign_in.js";
import { showCondition, showFailure, showVersion, startStopwatch } from "./staleness.js";

const POLL_MS = 2000;
const PARENTS = new Map(Object.entries({ changes: "components", patterns: "query" }));
const main = document.querySelector("main");
const notice = document.querySelector("#notice");
const login = document.querySelector("#login");
const company = document.querySelector("#company");
const loginCause = document.querySelector("#login-cause");
const signOut = document.querySelector("#sign-out");

let page; // There is none until the node has said who the caller is.
let place; // Where Back or Forward must scroll to, once the page is drawn.
let caller;
let drawn; // What the page shows, or undefined if it must be drawn again.
let isBlank; // Whether the page has yet to be drawn for the first time.
let wake = () => {};
let woken = false;

function refresh() {
  woken = true;
  wake();
}

// Text with a stray percent sign is taken as it is, and the node then says what is wrong with it.
function decode(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

function route() {
  if (!caller) return;
  const [, name, ...rest] = location.hash.split("?")[0].split("/");
  const argument = decode(rest.join("/"));
  const pages = new Map([
    ["campaigns", argument ? campaignPage : campaignsPage],
    ["changes", changesPage],
    ["components", argument ? componentPage : componentsPage],
    ["findings", argument ? findingPage : findingsPage],
    ["known-good", knownGoodPage],
    ["lookup", lookupPage],
    ["new", noveltyPage],
    ["nodes", nodesPage],
    ["patterns", patternsPage],
    ["query", queryPage],
  ]);
  page = (pages.get(name) ?? findingsPage)(refresh, argument);
  place = history.state?.place ?? 0;
  main.replaceChildren(page.element);
  isBlank = true;
  for (const link of document.querySelectorAll("nav a")) {
    link.classList.toggle("current", link.dataset.page === (PARENTS.get(name) ?? (pages.has(name) ? name : "findings")));
  }
  refresh();
}

function say(text) {
  notice.textContent = text;
  notice.hidden = !text;
}

function sentenceOf(cause) {
  return `${cause[0].toUpperCase()}${cause.slice(1)}.`;
}

// Someone else may sign in next, so all that was shown or typed goes.
async function askForToken(cause, isFailure) {
  caller = page = undefined;
  setCaller(caller);
  main.replaceChildren();
  forgetHosts();
  signOut.hidden = true;
  company.hidden = !(await isOffered());
  company.nextElementSibling.placeholder = company.hidden ? "Your token" : "Or a token";
  login.querySelector("button:last-child").classList.toggle("primary", company.hidden);
  loginCause.textContent = company.hidden || hasToken() || isFailure ? cause : "";
  login.showModal();
  return new Promise((resolve) => login.addEventListener("close", resolve, { once: true }));
}

// The header learns of the node's trouble at once, and never waits for a page's own requests.
async function askLatest() {
  try {
    const version = await getLatest();
    showCondition(version);
    return version;
  } catch (error) {
    showFailure(error);
    throw error;
  }
}

async function draw(current, version, cluster, stopwatch) {
  // Until a page is drawn whole, parts of it may be of the version that the header has.
  if (isBlank) showVersion(version, stopwatch);
  isBlank = false;
  try {
    await current.update(version, cluster);
  } catch (error) {
    // That a label or a component is unknown is a current answer too. What an earlier version
    // said about it is not, so it must go before the header says that the page is fresh.
    if ([400, 404, 410].includes(error.status)) {
      current.element.hidden = true;
      showVersion(version, stopwatch);
    }
    throw error;
  }
}

async function greet() {
  caller = await getCaller();
  setCaller(caller);
  document.querySelector("nav [data-page=components]").hidden = isBound();
  keepDraftsOf(caller.name);
  signOut.hidden = !caller.name;
  signOut.title = `Signed in as ${caller.name}${isBound() ? `, for ${caller.sites.join(", ")}` : ""}`;
  route();
}

async function update() {
  const stopwatch = startStopwatch();
  let failure;
  const latest = askLatest().catch((error) => void (failure = error));
  const [cluster, version] = await Promise.all([getCluster().finally(() => latest), latest]);
  if (!caller) await greet();
  if (failure && !page.needsNoVersion) throw failure;
  const current = page;
  const state = `${version?.version} ${cluster.nodes.map((node) => node.state)}`;
  if (current.needsNoVersion || (version && (state !== drawn || current.showsTriage))) {
    drawn = undefined;
    await draw(current, version, cluster, stopwatch);
  }
  if (failure) throw failure;
  current.element.hidden = !version && !current.needsNoVersion;
  drawn = state;
  if (current === page && place !== undefined) {
    scrollTo(0, place);
    place = undefined;
  }
  showVersion(version, stopwatch);
  const refusal = cluster.refusing && `Batches are being refused: ${cluster.refusal}.`;
  if (version || refusal) say([refusal, cluster.certificate?.warning].filter(Boolean).join(" "));
  else say("Nothing is published yet. Send flows with tidecp ingest or tidecp generate.");
}

// Redrawing would drop the selection of someone who is copying an address.
function isSelecting() {
  return !getSelection().isCollapsed && main.contains(getSelection().anchorNode);
}

async function poll() {
  await finishSignIn().catch((error) => askForToken(sentenceOf(error.message), true));
  for (;;) {
    const asked = woken;
    woken = false;
    if (asked) drawn = undefined;
    try {
      if (asked || !(document.hidden || isSelecting())) await update();
      else if (!document.hidden) await askLatest();
    } catch (error) {
      const cause = error.status ? error.message : `this node does not answer (${error.message})`;
      const sentence = sentenceOf(cause);
      const isBeyondSites = error.status === 403 && isBound() && caller?.role !== "ingest";
      if ((error.status === 401 || error.status === 403) && !isBeyondSites) await askForToken(sentence);
      else say(sentence);
    }
    if (woken) continue;
    await new Promise((resolve) => {
      wake = resolve;
      setTimeout(resolve, POLL_MS);
    });
  }
}

login.querySelector("form").addEventListener("submit", (event) => {
  useToken(event.target.token.value);
  event.target.reset();
  refresh();
});
company.addEventListener("click", () => startSignIn().catch((error) => (loginCause.textContent = sentenceOf(error.message))));
// The tab forgets its secret even if the cluster cannot end the session, and nobody else has it.
signOut.addEventListener("click", async () => {
  const ending = caller?.name.startsWith("sso:") && send("DELETE", "session");
  forgetToken();
  document.body.hidden = true;
  await Promise.allSettled([ending]);
  location.reload();
});
// The browser would restore the place before the page has been drawn, when there is nothing to scroll.
history.scrollRestoration = "manual";
for (const type of ["scrollend", "click", "submit"]) {
  addEventListener(type, () => place === undefined && history.replaceState({ place: scrollY }, ""), true);
}
document.querySelector("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  const wanted = event.target.label.value.trim();
  if (wanted) goTo(`#/lookup/${encodeURIComponent(wanted)}`);
});
addEventListener("click", ({ target }) => target.closest?.("a")?.href === location.href && readAgain());
document.addEventListener("visibilitychange", refresh);
addEventListener("hashchange", route);
poll();
