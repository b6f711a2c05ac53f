import { getCells, readAllFindings, readHours, readJson } from "./api.js";
import { card, caveat, el, empty, figures, show, table } from "./dom.js";
import { findingsTable } from "./findings.js";
import { badgesOf, cancelledBadge, componentLink, count, exact, label, labels, modeTitle, real, unsureColumn } from "./format.js";
import { loadingPlot, meter, timePlot } from "./plots.js";
import { noteOnCells } from "./staleness.js";

// Labels that are far weaker than the strongest of their column are the fit's noise.
export const NOISE_SHARE = 0.02;

const CANCELLED =
  "Other components take back most of this one, so its weight and labels do not describe traffic.";

export function strong(loadings) {
  return loadings.filter((it) => Math.abs(it.value) > NOISE_SHARE * Math.abs(loadings[0].value));
}

export function componentsPage() {
  const element = el("div");

  async function update(version, cluster) {
    const [{ components }, findings] = await Promise.all([
      readJson(version, "components", { top: 3 }),
      readAllFindings(version, { top: 1, component: "any" }),
    ]);
    components.sort((a, b) => a.cancelled - b.cancelled || b.weight - a.weight);
    const modes = cluster.modes.filter((mode) => mode !== "hour");
    const row = (it) => [
      componentLink(it.id),
      it.cancelled
        ? el("span", { title: CANCELLED }, "Cancelled by others")
        : el("span", { class: "score" }, meter(it.weight / components[0].weight), real(it.weight)),
      ...modes.map((mode) =>
        labels(
          mode,
          strong(it.top[mode]).map((top) => top.label),
          2,
        ),
      ),
      [cancelledBadge(it), badgesOf(it.id, findings)],
      count(it.born),
    ];
    const titles = ["Component", "Weight", ...modes.map(modeTitle), "Finding", ">Born in version"];
    const changes = el("a", { href: "#/changes" }, "What changed since…");
    show(element, card("Components, heaviest first", changes, table(titles, components.map(row))));
  }

  return { element, update };
}

async function readTimeColumn(version, id) {
  return (await readHours(version)).map(({ hour, values }) => ({ label: hour, value: values[id] }));
}

function modeCard(mode, top) {
  const shown = strong(top);
  const share = shown.reduce((sum, it) => sum + it.value ** 2, 0);
  const note = `Top ${shown.length}: ${(100 * share).toFixed(share < 0.1 ? 1 : 0)}% of the column`;
  return card(modeTitle(mode), note, loadingPlot(mode, shown));
}

function cellsTable(cells, modes) {
  if (!cells.length) return empty("No stored cell lies at this component's strongest labels.");
  const unsure = unsureColumn(cells);
  const row = (cell) => [
    ...modes.map((mode) => label(mode, cell[mode])),
    exact(cell.count),
    ...unsure.of(cell),
    real(cell.value),
    real(cell.modelled),
  ];
  return table([...modes.map(modeTitle), ">Count", ...unsure.titles, ">Value", ">This component"], cells.map(row));
}

export function componentPage(refresh, id) {
  const [live, age, cells] = [el("div"), el("div"), el("div")];
  // A drill-down reads stored cells on many nodes, so it runs only when asked for.
  let drill = false;
  const onclick = () => {
    drill = true;
    refresh();
  };
  const drillDown = card(
    "Strongest cells of the whole component",
    el("button", { onclick }, "Read the cells"),
    age,
    cells,
  );
  drillDown.hidden = true;

  async function update(version, cluster) {
    const path = `components/${encodeURIComponent(id)}`;
    const [component, hours] = await Promise.all([
      readJson(version, path, { top: 10 }).catch((error) => {
        if (error.status !== 404) throw error;
        return { gone: error.message };
      }),
      cluster.bin_seconds ? readTimeColumn(version, id) : null,
    ]);
    if (component.gone) {
      const others = el("a", { href: "#/components" }, "The current components");
      show(live, card(`Component #${id}`, others, caveat(`It is not in the model, since ${component.gone}.`)));
      drillDown.hidden = true;
      return;
    }
    const own = await readAllFindings(version, { component: component.id });
    const modes = cluster.modes.filter((mode) => mode !== "hour");
    const page = [
      figures([
        ["Component", `#${component.id}`],
        ["Weight", real(component.weight)],
        ["Born in version", count(component.born)],
        ["As of version", count(version.version)],
      ]),
      component.cancelled && empty(CANCELLED),
      component.cancelled && caveat("Other components cancel this one, so it describes no traffic."),
      own.length > 0 && el("section", { class: "card" }, findingsTable(own, cluster)),
      hours && card(modeTitle("hour"), "", timePlot(hours, cluster.bin_seconds)),
      el(
        "div",
        { class: "columns" },
        modes.map((mode) => modeCard(mode, component.top[mode])),
      ),
    ];
    show(live, el("div", {}, page));
    drillDown.hidden = false;
    if (!drill) return;
    drill = false;
    const reply = await getCells(version, `versions/${version.version}/${path}/cells`);
    const heading = el("p", { class: "empty" }, `Read at version ${count(reply.version)}.`);
    show(cells, heading, cellsTable(reply.cells, cluster.modes));
    age.replaceChildren(noteOnCells(reply.age));
  }

  return { element: el("div", {}, live, drillDown), update };
}
