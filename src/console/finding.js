// One finding, by its id: every host that it names, and the stored cells at its own labels. The page
// outlasts the finding, for as long as the cluster's history has it.

import { getJson, readJson } from "./api.js";
import { cellsCard } from "./cells.js";
import { card, el, figures, show } from "./dom.js";
import { findingsTable } from "./findings.js";
import { KINDS, componentLink, count, labels, modeTitle, time } from "./format.js";

// This keeps the request for the cells within the limit of a header.
const MOST_LABELS = 64;
const TOTALS = { src: "sources", dst: "destinations", port: "ports" };

// The mode that a scan ranges over is left open, since the finding lists only some of it.
function readCells(version, finding) {
  const wide = { port_scan: "port", host_scan: "dst" }[finding.kind];
  const query = { top: 1000 };
  for (const mode of Object.keys(TOTALS)) {
    if (mode !== wide) query[mode] = finding[mode].slice(0, MOST_LABELS);
  }
  return readJson(version, "cells", query);
}

function labelsCard(finding, mode) {
  const [listed, total] = [finding[mode].length, finding.counts[TOTALS[mode]]];
  const note = listed < total ? `The first ${count(listed)} of ${count(total)}` : count(listed);
  return card(modeTitle(mode), note, el("div", { class: "hosts" }, labels(mode, finding[mode], listed)));
}

export function findingPage(refresh, id) {
  const live = el("div");
  let finding;
  const cells = cellsCard("Its largest cells", refresh, (version) => readCells(version, finding));

  async function update(version, cluster) {
    finding = await getJson(`findings/${encodeURIComponent(id)}`);
    const component = finding.component;
    const others =
      component === null ? [] : (await readJson(version, "findings", { component })).findings;
    const campaign = others.filter((it) => it.id !== finding.id);
    const shownBy =
      component === null
        ? "No component shows it"
        : el("span", { class: "labels" }, "Shown by", finding.components.map(componentLink));
    show(
      live,
      figures([
        ["Finding", `#${finding.id}`],
        ["Status", finding.ended ? `Ended in version ${count(finding.ended)}` : "Listed"],
        ["Flows", count(finding.counts.flows)],
        ["Last seen (UTC)", time(finding.last_seen)],
      ]),
      card(KINDS[finding.kind], shownBy, findingsTable([finding], cluster, false)),
      Object.keys(TOTALS).map((mode) => labelsCard(finding, mode)),
      campaign.length > 0 && card("In the same component", "", findingsTable(campaign, cluster)),
    );
    await cells.update(version, cluster);
  }

  return { element: el("div", {}, live, cells.element), update };
}
