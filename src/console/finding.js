// One finding, with the stored cells at its own labels. Its component will not do for that, because
// one component often holds the traffic of several hosts.

import { readJson } from "./api.js";
import { card, el, empty, table } from "./dom.js";
import { findingsTable } from "./findings.js";
import { KINDS, componentLink, count, label, modeTitle } from "./format.js";

const MODES = ["src", "dst", "port"];
// These keep the request for the cells within the limit of a header.
const MOST_LABELS = 64;
const MOST_HOURS = 500;

// The address of a page holds the finding's strongest labels. A later version may rank them
// otherwise, so the finding is the one of that kind that still names the most of them.
function recognise(findings, kind, strongest) {
  const named = (it) => MODES.filter((mode, i) => it[mode].map(String).includes(strongest[i]));
  const wide = { port_scan: "port", host_scan: "dst" }[kind];
  const isSame = (it) => MODES.every((mode) => mode === wide || named(it).includes(mode));
  const candidates = findings.filter((it) => it.kind === kind && isSame(it));
  return candidates.sort((a, b) => named(b).length - named(a).length)[0];
}

async function readCells(version, finding, modes) {
  const query = { hour: finding.hours.slice(-MOST_HOURS), top: 50 };
  for (const mode of MODES) query[mode] = finding[mode].slice(0, MOST_LABELS);
  const { cells } = await readJson(version, "cells", query);
  if (!cells.length) return empty("No stored cell lies at this finding's labels.");
  const row = (cell) => [
    ...modes.map((mode) => label(mode, cell[mode])),
    cell.count.toLocaleString("en-US"),
  ];
  return table([...modes.map(modeTitle), ">Count"], cells.map(row));
}

export function findingPage(refresh, argument) {
  const [kind, ...strongest] = argument.split("/");
  const [live, cells] = [el("div"), el("div")];
  // Reading cells takes work on many nodes, so it is done once, and again only when asked for.
  let drill = true;
  const onclick = () => {
    drill = true;
    refresh();
  };

  async function update(version, cluster) {
    const { findings } = await readJson(version, "findings", { top: 256 });
    const finding = recognise(findings, kind, strongest);
    if (!finding) {
      live.replaceChildren(empty(`Version ${count(version.version)} does not have this finding.`));
      return;
    }
    const shownBy = el("span", { class: "labels" }, "Shown by", finding.components.map(componentLink));
    live.replaceChildren(card(KINDS[kind], shownBy, findingsTable([finding], cluster, false)));
    if (!drill) return;
    const body = await readCells(version, finding, cluster.modes);
    drill = false;
    const title = `Its largest cells, read at version ${count(version.version)}`;
    cells.replaceChildren(card(title, el("button", { onclick }, "Read again"), body));
  }

  return { element: el("div", {}, live, cells), update };
}
