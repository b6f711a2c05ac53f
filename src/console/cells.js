// A card of stored cells. Reading them takes work on many nodes, so it is done once, and again only
// when asked for. The page does not wait for it.

import { card, caveat, el, empty, show, table } from "./dom.js";
import { count, exact, label, modeTitle } from "./format.js";
import { noteOnCells } from "./staleness.js";

// `read(version, after)` gives the `cells` and their `age`, `next` if there is a further page, and
// a `note` if it leaves any out.
export function cellsCard(title, refresh, read) {
  const [fault, age, content] = [el("div"), el("div"), el("div")];
  const element = el("div", {}, fault, age, content);
  let wanted = {};
  let isReading = false;
  let isByTime = false;

  function button(text, after) {
    const onclick = () => {
      wanted = { after };
      refresh();
    };
    return el("button", { onclick }, text);
  }

  function draw(reply, cluster) {
    const { next, note, age: read } = reply;
    const cells = isByTime ? reply.cells.toSorted((a, b) => a.hour - b.hour) : reply.cells;
    const onclick = () => {
      isByTime = !isByTime;
      draw(reply, cluster);
    };
    const sorter = cluster.bin_seconds > 0 && el("button", { class: "by-time", "aria-pressed": isByTime, onclick }, "Sort by time");
    const row = (cell) => [
      ...cluster.modes.map((mode) => label(mode, cell[mode])),
      exact(cell.count),
    ];
    const body = cells.length
      ? table([...cluster.modes.map(modeTitle), ">Count"], cells.map(row))
      : empty("No such cell is stored.");
    const buttons = el("span", { class: "labels" }, button("Read again"), next && button("Next", next), sorter);
    show(content, card(`${title}, read at version ${count(read.version)}`, buttons, note ? caveat(note) : null, body));
    age.replaceChildren(noteOnCells(read));
  }

  async function update(version, cluster) {
    if (!wanted || isReading) return;
    const asked = wanted;
    isReading = true;
    try {
      const reply = await read(version, asked.after);
      if (!element.isConnected) return;
      draw(reply, cluster);
      show(fault);
      if (wanted === asked) wanted = null;
      else refresh();
    } catch (error) {
      show(fault, card(title, button("Try again", asked.after), caveat(`The cells were not read: ${error.message}.`)));
    } finally {
      isReading = false;
    }
  }

  return { element, update };
}
