import { getSensors } from "./api.js";
import { card, el, empty, figures, show, table } from "./dom.js";
import { badge, bytes, count, time } from "./format.js";
import { meter } from "./plots.js";

function balance(loads) {
  const total = loads.reduce((sum, load) => sum + load, 0);
  return total ? ((Math.max(...loads) * loads.length) / total).toFixed(2) : "–";
}

// Each node counts from its own start, so only what they gain in the same time can be compared.
// The function that this returns gives those gains, since its first call or the last restart.
function arrivalMeter() {
  let [first, last] = [[], []];
  return (nodes) => {
    const goesOn = (node, i) => node.id === last[i].id && node.entries_applied >= last[i].entries_applied;
    if (nodes.length !== last.length || !nodes.every(goesOn)) first = nodes;
    last = nodes;
    return nodes.map((node, i) => node.entries_applied - first[i].entries_applied);
  };
}

const MOST_SENSORS = 500;

// The silent ones come first, so that they are among those that are shown.
async function sensorsCard() {
  const { sensors, cause } = await getSensors().catch((error) => ({ cause: error.message }));
  if (!sensors) return card("Sensors", "", empty(`They were not read: ${cause}.`));
  const shown = sensors.toSorted((a, b) => b.silent - a.silent).slice(0, MOST_SENSORS);
  const row = (it) => [
    el("span", { class: "label" }, it.name),
    el("span", { class: "reason" }, it.sites.join(", ")),
    badge(it.silent ? "silent" : "sending"),
    el("span", { class: "time" }, time(it.last_batch)),
    it.entries === null ? "–" : count(it.entries),
  ];
  const silent = `${count(sensors.filter((it) => it.silent).length)} of ${count(sensors.length)} have been silent for 15 minutes`;
  const note = shown.length < sensors.length ? `${silent}. These are the first ${MOST_SENSORS}` : silent;
  const list = table(["Sensor", "Sites", "State", "Last batch (UTC)", ">Entries"], shown.map(row), shown.map((it) => `sensor ${it.name}`));
  return el("div", { id: "sensors" }, card("Sensors", sensors.length ? note : "", sensors.length ? list : empty("No sensor has sent rows.")));
}

export function nodesPage() {
  const [machines, feed] = [el("div"), el("div")];
  const arrivals = arrivalMeter();

  async function update(version, { nodes, leader }) {
    const up = nodes.filter((node) => node.up);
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
    const titles = ["Id", "URL", "State", "Nonzeros", ">Tiles", ">Entries since its start", ">Memory", ">Disk"];
    show(
      machines,
      figures([
        ["Nodes up", `${up.length} of ${nodes.length}`],
        ["Stored cells, max / mean", balance(up.map((node) => node.nonzeros))],
        ["Arriving entries, max / mean", balance(arrivals(up))],
        ["Memory", bytes(nodes.reduce((sum, node) => sum + node.memory_bytes, 0))],
      ]),
      card(
        "Nodes",
        leader ? "" : "No leader",
        table([...titles, ">Sent to peers"], nodes.map(row)),
      ),
    );
    show(feed, await sensorsCard());
  }

  return { element: el("div", {}, machines, feed), update, needsNoVersion: true };
}
