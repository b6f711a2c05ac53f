import { card, el, figures, show, table } from "./dom.js";
import { badge, bytes, count } from "./format.js";
import { meter } from "./plots.js";

function balance(nodes, field) {
  const loads = nodes.filter((node) => node.up).map((node) => node[field]);
  const total = loads.reduce((sum, load) => sum + load, 0);
  return total ? ((Math.max(...loads) * loads.length) / total).toFixed(2) : "–";
}

export function nodesPage() {
  const element = el("div");

  async function update(version, { nodes, leader }) {
    const most = Math.max(...nodes.map((node) => node.nonzeros));
    const row = (node) => [
      node.id,
      el("span", { class: "label" }, node.url),
      [badge(node.state), node.url === leader && badge("leader")],
      el("span", { class: "score wide" }, meter(node.nonzeros / most), count(node.nonzeros)),
      count(node.tiles),
      count(node.entries_applied),
      bytes(node.memory_bytes),
      bytes(node.disk_bytes),
      bytes(node.peer_bytes_sent),
    ];
    const titles = ["Id", "URL", "State", "Nonzeros", ">Tiles", ">Entries", ">Memory", ">Disk"];
    show(
      element, figures([
        ["Nodes up", `${nodes.filter((node) => node.up).length} of ${nodes.length}`],
        ["Stored cells, max / mean", balance(nodes, "nonzeros")],
        ["Arriving entries, max / mean", balance(nodes, "entries_applied")],
        ["Memory", bytes(nodes.reduce((sum, node) => sum + node.memory_bytes, 0))],
      ]),
      card(
        "Nodes",
        leader ? "" : "No leader",
        table([...titles, ">Sent to peers"], nodes.map(row)),
      ),
    );
  }

  return { element, update, needsNoVersion: true };
}
