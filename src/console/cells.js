// A card of stored cells. Reading them takes work on many nodes, so it is done once, and again only
// when asked for.

import { card, caveat, el, empty, show, table } from "./dom.js";
import { count, exact, label, modeTitle } from "./format.js";

// `read(version, after)` gives `cells`, `next` if there is a further page, and a `note` if it
// leaves any out.
export function cellsCard(title, refresh, read) {
  const element = el("div");
  let wanted = {};

  async function update(version, cluster) {
    if (!wanted) return;
    const { cells, next, note, version: readAt = version.version } = await read(version, wanted.after);
    wanted = null;
    const button = (text, after) => {
      const onclick = () => {
        wanted = { after };
        refresh();
      };
      return el("button", { onclick }, text);
    };
    const row = (cell) => [
      ...cluster.modes.map((mode) => label(mode, cell[mode])),
      exact(cell.count),
    ];
    const body = cells.length
      ? table([...cluster.modes.map(modeTitle), ">Count"], cells.map(row))
      : empty("No such cell is stored.");
    const buttons = el("span", { class: "labels" }, button("Read again"), next && button("Next", next));
    show(element, card(`${title}, read at version ${count(readAt)}`, buttons, note ? caveat(note) : null, body));
  }

  return { element, update };
}
