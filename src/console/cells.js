import { caveat, el, empty, table } from "./dom.js";
import { exact, label, modeTitle, unsureColumn } from "./format.js";
import { readingCard } from "./reading.js";

// A readingCard() whose reply has `cells`, and a `note` if it leaves any out.
export function cellsCard(title, refresh, read) {
  let isByTime = false;

  return readingCard(title, refresh, read, (reply, cluster, redraw) => {
    const cells = isByTime ? reply.cells.toSorted((a, b) => a.hour - b.hour) : reply.cells;
    const onclick = () => {
      isByTime = !isByTime;
      redraw();
    };
    const sorter = el("button", { class: "by-time", "aria-pressed": isByTime, onclick }, "Sort by time");
    const unsure = unsureColumn(cells);
    const row = (cell) => [...cluster.modes.map((mode) => label(mode, cell[mode])), exact(cell.count), ...unsure.of(cell)];
    const list = cells.length
      ? table([...cluster.modes.map(modeTitle), ">Count", ...unsure.titles], cells.map(row))
      : empty("No such cell is stored.");
    return { buttons: cluster.bin_seconds > 0 && sorter, body: [reply.note ? caveat(reply.note) : null, list] };
  });
}
