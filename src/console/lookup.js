import { getCells, readAllFindings, readJson } from "./api.js";
import { cellsCard } from "./cells.js";
import { NOISE_SHARE } from "./components.js";
import { card, caveat, el, empty, show, table } from "./dom.js";
import { PAGE, findingsTable } from "./findings.js";
import { badgesOf, cancelledBadge, componentLink, count, labels, modeTitle, real } from "./format.js";
import { meter } from "./plots.js";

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

export function lookupPage(refresh, wanted) {
  const results = el("div");
  const isPort = /^\d+$/.test(wanted);
  const cells = cellsCard("What it sent", refresh, (version, after) =>
    getCells(version, `hosts/${encodeURIComponent(wanted)}/cells`, { limit: 100, ...(after && { after }) }),
  );

  async function update(version, cluster) {
    const { label, modes } = await readJson(version, `lookup/${encodeURIComponent(wanted)}`);
    const filter = { [isPort ? "port" : "host"]: label };
    const [{ components }, { findings: own, total }, shown] = await Promise.all([
      readJson(version, "components", { top: 1 }),
      cluster.bin_seconds ? readJson(version, "findings", { ...filter, top: 1024, limit: PAGE }) : { findings: [] },
      cluster.bin_seconds ? readAllFindings(version, { ...filter, top: 1024, component: "any" }) : [],
    ]);
    const cards = Object.entries(modes).map(([mode, memberships]) => {
      const naming = shown.filter((it) => it[mode].includes(label) || it.cut?.includes(mode));
      return membershipCard(mode, memberships, components, naming, cluster);
    });
    const all = total > PAGE ? el("a", { href: `#/?${new URLSearchParams(filter)}` }, `All ${count(total)}`) : "";
    if (own.length) cards.unshift(card("Findings that name it", all, findingsTable(own, cluster)));
    const isRough = own.some((it) => !it.filters_exact);
    show(results, isRough && caveat("A finding here is known only roughly, and may not have touched it."), cards);
    if (modes.src) cells.update(version, cluster);
  }

  return { element: el("div", {}, el("h1", {}, wanted), results, cells.element), update };
}
