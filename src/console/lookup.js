import { readJson } from "./api.js";
import { NOISE_SHARE } from "./components.js";
import { card, el, empty, table } from "./dom.js";
import { findingsTable } from "./findings.js";
import { badgesOf, componentLink, labels, modeTitle, real } from "./format.js";
import { meter } from "./plots.js";

// A bar compares the label with the strongest label of that component, and never with the label's
// other loadings, which may all be noise. `findings` are those that name the label in this mode.
function membershipCard(mode, memberships, components, findings, cluster) {
  const others = cluster.modes.filter((other) => other !== mode && other !== "hour");
  const topOf = (it) => components.find((component) => component.id === it.id).top;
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
  const note = "Strength is weight × loading. A full bar is the component's strongest label";
  return card(`As ${modeTitle(mode).toLowerCase()}`, note, body);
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
    const cards = Object.entries(modes).map(([mode, memberships]) => {
      const naming = own.filter((it) => it[mode].includes(label));
      return membershipCard(mode, memberships, components, naming, cluster);
    });
    if (own.length) cards.unshift(card("Findings that name it", "", findingsTable(own, cluster)));
    results.replaceChildren(...cards);
  }

  return { element: el("div", {}, el("h1", {}, wanted), results), update };
}
