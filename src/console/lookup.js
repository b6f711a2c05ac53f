import { readJson } from "./api.js";
import { card, el, empty, table } from "./dom.js";
import { findingsTable } from "./findings.js";
import { badgesOf, componentLink, labels, modeTitle, real } from "./format.js";
import { meter } from "./plots.js";

function membershipCard(mode, memberships, components, findings, cluster) {
  const others = cluster.modes.filter((other) => other !== mode && other !== "hour");
  const peak = memberships[0]?.strength;
  const shown = memberships.filter((it) => it.strength > 0.01 * peak);
  const row = (it) => {
    const { top } = components.find((component) => component.id === it.id);
    return [
      componentLink(it.id),
      el("span", { class: "score" }, meter(it.strength / peak), real(it.strength)),
      ...others.map((other) =>
        labels(
          other,
          top[other].map((loading) => loading.label),
          1,
        ),
      ),
      badgesOf(it.id, findings),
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
  return card(`As ${modeTitle(mode).toLowerCase()}`, "Strength is weight × loading", body);
}

export function lookupPage(refresh, wanted) {
  const results = el("div");

  async function update(version, cluster) {
    const [{ label, modes }, { components }, { findings }] = await Promise.all([
      readJson(version, `lookup/${encodeURIComponent(wanted)}`),
      readJson(version, "components", { top: 1 }),
      readJson(version, "findings", { top: 256 }),
    ]);
    const own = findings.filter((it) => [it.src, it.dst, it.port].flat().includes(label));
    const cards = Object.entries(modes).map(([mode, memberships]) =>
      membershipCard(mode, memberships, components, findings, cluster),
    );
    if (own.length) cards.unshift(card("Findings that name it", "", findingsTable(own, cluster)));
    results.replaceChildren(...cards);
  }

  return { element: el("div", {}, el("h1", {}, wanted), results), update };
}
