// One finding, by its id: every host that it names, and the stored cells at its own labels. The page
// outlasts the finding, for as long as the cluster's history has it.

import { getJson, postCells, readAllFindings } from "./api.js";
import { isBound, objectionToChanges } from "./caller.js";
import { cellsCard } from "./cells.js";
import { card, el, figures, show } from "./dom.js";
import { findingsTable } from "./findings.js";
import { KINDS, componentLink, count, labels, modeTitle, scannedMode, time } from "./format.js";
import { knownGoodLink } from "./known_good.js";
import { triageCard } from "./triage.js";

const MOST_CELLS = 1000;
const MOST_FLOWS_OF_PROBE = 8;
const TOTALS = { src: "sources", dst: "destinations", port: "ports" };

function flowsOf(cells) {
  return cells.reduce((sum, cell) => sum + cell.count, 0);
}

// A scan's source may also use the same hosts and ports: in other bins, or too heavily for a probe.
function withoutOrdinary(cells, finding) {
  const { hours, first_seen: first } = finding;
  const fibres = new Map();
  for (const cell of cells) {
    const key = `${cell.dst} ${cell.port}`;
    fibres.set(key, [...(fibres.get(key) ?? []), cell]);
  }
  return [...fibres.values()]
    .filter((fibre) => scannedMode(finding) !== "dst" || flowsOf(fibre) <= MOST_FLOWS_OF_PROBE * fibre.length)
    .flat()
    .filter(({ hour }) => hours.includes(hour) || (first <= hour && hour < hours[0]));
}

// The mode that a scan ranges over is left open if the finding lists only some of it.
async function readCells(version, finding) {
  const wide = scannedMode(finding);
  const notes = [];
  let isOpen = false;
  const query = { from: finding.first_seen, order_by: "count", limit: MOST_CELLS };
  if (wide || finding.ended) query.to = finding.last_seen + 1;
  for (const [mode, name] of Object.entries(TOTALS)) {
    const isCut = finding[mode].length < finding.counts[name];
    if ((isCut && mode === wide) || !finding[mode].length) {
      isOpen = true;
      continue;
    }
    if (isCut) notes.push(`Only the first ${count(finding[mode].length)} ${name} were read.`);
    query[mode] = finding[mode];
  }
  const { rows: read, next, warning, age } = await postCells(version, "query", query);
  if (warning) notes.push(`Note that ${warning}.`);
  const sure = read.filter((it) => it.cells > 0);
  const cells = wide ? withoutOrdinary(sure, finding) : sure;
  const isShort = next !== null;
  if (wide && (isOpen || isShort || flowsOf(cells) > finding.counts.flows))
    notes.push("Other cells of the same source may be among these.");
  if (isShort) notes.unshift(`Only the largest ${count(cells.length)} are shown.`);
  return { cells, note: notes.join(" "), age };
}

function statusOf({ ended, cause }) {
  if (!ended) return "Listed";
  if (cause === "dropped_for_room") return `Dropped for room in version ${count(ended)}, and may go on`;
  return `Ended in version ${count(ended)}${cause ? `: ${cause.replaceAll("_", " ")}` : ""}`;
}

function labelsCard(finding, mode) {
  const [listed, total] = [finding[mode].length, finding.counts[TOTALS[mode]]];
  const note = listed < total ? `The first ${count(listed)} of ${count(total)}` : total === null ? "Some are left out" : count(listed);
  return card(modeTitle(mode), note, el("div", { class: "hosts" }, labels(mode, finding[mode], listed)));
}

export function findingPage(refresh, id) {
  const live = el("div");
  let finding;
  const triage = triageCard(refresh, id);
  const cells = cellsCard("Its largest cells", refresh, (version) => readCells(version, finding));

  async function update(version, cluster) {
    finding = await getJson(version, `findings/${encodeURIComponent(id)}`);
    const component = finding.component;
    const others = component === null ? [] : await readAllFindings(version, { component });
    const campaign = others.filter((it) => it.id !== finding.id);
    const shownBy =
      component === null
        ? !isBound() && "No component shows it"
        : el("span", { class: "labels" }, "Shown by", finding.components.map(componentLink));
    show(
      live,
      figures([
        ["Finding", `#${finding.id}`],
        ["Status", statusOf(finding)],
        ["Campaign", el("a", { href: `#/campaigns/${finding.id}` }, "Show it")],
        ["Known good", objectionToChanges() ? el("span", { class: "faint", title: objectionToChanges() }, "Hide it") : knownGoodLink("Hide it", { finding: finding.id })],
        ["Flows", finding.counts.flows === null ? "Left out" : count(finding.counts.flows)],
        ["Last seen (UTC)", time(finding.last_seen)],
      ]),
      card(KINDS[finding.kind], shownBy, findingsTable([finding], cluster, false)),
      Object.keys(TOTALS).map((mode) => labelsCard(finding, mode)),
      campaign.length > 0 && card("In the same component", "", findingsTable(campaign, cluster)),
    );
    triage.update(finding);
    cells.update(version, cluster);
  }

  return { element: el("div", {}, live, triage.element, cells.element), update, showsTriage: true };
}
