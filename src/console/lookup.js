import { getCells, getJson, readAllFindings, readJson } from "./api.js";
import { boundSites, isBound } from "./caller.js";
import { cellsCard } from "./cells.js";
import { NOISE_SHARE } from "./components.js";
import { card, caveat, el, empty, show, table } from "./dom.js";
import { PAGE, findingsTable } from "./findings.js";
import { badgesOf, cancelledBadge, componentLink, count, labels, modeTitle, real } from "./format.js";
import { hostFigures } from "./hosts.js";
import { patternsCard } from "./novelty.js";
import { meter } from "./plots.js";
import { allStored, queryCard, queryLink } from "./query.js";
import { similarCard } from "./similar.js";

const PEERS = 20;
const HISTORY_PAGE = 1000;
const PRIVATE = /^(10\.|127\.|169\.254\.|192\.168\.|172\.(1[6-9]|2\d|3[01])\.|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7])\.|f[cd]\w\w:|fe[89a-f]\w:)/i;

// A bar compares the label with the strongest label of that component, and never with the label's
// other loadings, which may all be noise. `findings` are those that name the label in this mode.
function membershipCard(mode, memberships, components, findings, cluster) {
  const others = cluster.modes.filter((other) => other !== mode && other !== "hour");
  const componentOf = (it) => components.find((component) => component.id === it.id);
  const topOf = (it) => componentOf(it).top;
  const share = (it) => it.value / topOf(it)[mode][0].value;
  const isNamed = (it) => badgesOf(it.id, findings).length > 0;
  const shown = memberships.filter((it) => Math.abs(share(it)) > NOISE_SHARE || isNamed(it));
  const row = (it) => {
    const top = topOf(it);
    return [
      componentLink(it.id),
      el("span", { class: "score" }, meter(share(it)), real(it.strength)),
      ...others.map((other) =>
        labels(
          other,
          top[other].map((loading) => loading.label),
          1,
        ),
      ),
      [cancelledBadge(componentOf(it)), badgesOf(it.id, findings)],
      real(it.value),
    ];
  };
  const titles = [
    "Component",
    "Strength",
    ...others.map((it) => `Top ${modeTitle(it).toLowerCase()}`),
  ];
  const body = shown.length
    ? table([...titles, "Finding", ">Loading"], shown.map(row))
    : empty("It was seen, but no component describes it.");
  const note = "Strength is weight × loading. A full bar is the component's strongest label";
  return card(`As ${modeTitle(mode).toLowerCase()}`, note, body);
}

// A port, or a host or network that may have ":port" after it. The node judges the rest.
function parseWanted(text) {
  if (/^\d+$/.test(text)) return { port: text };
  const [, host, site = "", port] =
    text.match(/^\[(.+)\](@[^:]+)?(?::(\d+))?$/) ?? text.match(/^([^:]+|.+[/@][^:]+)():(\d+)$/) ?? [null, text];
  return { host: host + site, ...(port && { port }) };
}

// A private address is another host at each site, and without @SITE it is of none.
function siteHint({ host, port }) {
  if (!isBound() || !PRIVATE.test(host ?? "") || host.includes("@")) return null;
  const link = (site) => {
    const text = port ? `${host.includes(":") ? `[${host}]` : host}@${site}:${port}` : `${host}@${site}`;
    return [" ", el("a", { href: `#/lookup/${encodeURIComponent(text)}` }, text)];
  };
  return caveat(["A site's private hosts have its name after their address:", boundSites().map(link)]);
}

// The newest first.
async function readEnded(version, filter) {
  const all = [];
  for (let after = 0, isFull = true; isFull; ) {
    const page = await getJson(version, "findings", { ...filter, after, top: 3, limit: HISTORY_PAGE });
    all.push(...page.findings.filter((it) => it.ended !== null && it.ended <= version.version));
    [after, isFull] = [page.after, page.findings.length === HISTORY_PAGE];
  }
  return all.sort((a, b) => b.last_seen - a.last_seen);
}

async function findingCards(version, cluster, filter) {
  const [{ findings, total }, ended] = await Promise.all([
    readJson(version, "findings", { ...filter, limit: PAGE }),
    readEnded(version, filter),
  ]);
  const all = total > PAGE ? el("a", { href: `#/?${new URLSearchParams(filter)}` }, `All ${count(total)}`) : "";
  const newest = ended.length > PAGE ? `The newest ${PAGE} of ${count(ended.length)}` : "";
  const isRough = [...findings, ...ended].some((it) => !it.filters_exact);
  return [
    isRough && caveat("A finding here is known only roughly, and may not have touched it."),
    findings.length > 0 && card("Findings that name it", all, findingsTable(findings, cluster)),
    ended.length > 0 && card("Findings that have ended", newest, findingsTable(ended.slice(0, PAGE), cluster)),
  ];
}

// A host that the model lacks may still be in the history.
async function modelCards(version, cluster, wanted, filter) {
  const { label, modes, lack } = await readJson(version, `lookup/${encodeURIComponent(wanted)}`).catch((error) => {
    if (error.status !== 404) throw error;
    return { lack: error.message };
  });
  if (lack) return card("In the model", "", empty(`The model of ${lack}.`));
  const [{ components }, shown] = await Promise.all([
    readJson(version, "components", { top: 1 }),
    cluster.bin_seconds ? readAllFindings(version, { ...filter, top: 1024, component: "any" }) : [],
  ]);
  return Object.entries(modes).map(([mode, memberships]) => {
    const naming = shown.filter((it) => it[mode].includes(label) || it.cut?.includes(mode));
    return membershipCard(mode, memberships, components, naming, cluster);
  });
}

// The busiest peers of the hosts at one end, in all that is stored.
function peersCard(title, refresh, { host, port }, own, other) {
  const queryAt = (version) => ({
    ...(host && { [own]: host }),
    ...(port && { port }),
    ...allStored(version),
    group_by: [other],
    order_by: "count",
  });
  const link = (body) => queryLink("By port and hour", { ...body, group_by: [other, "port", "hour"], order_by: "labels" });
  const peers = queryCard(title, refresh, queryAt, { limit: PEERS, link });
  peers.element.classList.add(`by-${other}`);
  return peers;
}

export function lookupPage(refresh, wanted) {
  const [about, results] = [el("div"), el("div")];
  const filter = parseWanted(wanted);
  const { host, port } = filter;
  const label = (host && port) || host?.includes("/") ? null : (host ?? port);
  const received = peersCard("What it received, by source", refresh, filter, "dst", "src");
  const called = peersCard(host ? "Whom it called" : "Where it was called", refresh, filter, "src", "dst");
  const cells = cellsCard("What it sent in the window", refresh, (version, after) =>
    getCells(version, `hosts/${encodeURIComponent(host)}/cells`, { limit: 100, ...(after && { after }) }),
  );
  const similar = similarCard(refresh, host);

  async function update(version, cluster) {
    const isFlows = cluster.bin_seconds > 0;
    const inModel = (label !== null || !isFlows) && !isBound() ? await modelCards(version, cluster, label ?? wanted, filter) : [];
    show(about, isFlows && host && !host.includes("/") && (await hostFigures(host)));
    const named = isFlows && (await Promise.all([findingCards(version, cluster, filter), patternsCard(version, filter)]));
    show(results, named, inModel);
    if (!isFlows) return;
    if (host && label) similar.update(version, cluster);
    for (const part of [received, called, ...(host && label && !isBound() ? [cells] : [])]) part.update(version, cluster);
  }

  const parts = [similar, received, called, cells].map((it) => it.element);
  return { element: el("div", {}, el("h1", {}, wanted), siteHint(filter), about, results, parts), update };
}
