// Decompositions: the campaigns among the findings, one finding's campaign, and a query's patterns.

import { getJson, postCells } from "./api.js";
import { strong } from "./components.js";
import { card, caveat, el, empty, table } from "./dom.js";
import { findingsTable } from "./findings.js";
import { badge, count, label, labels, modeTitle, real, scannedMode } from "./format.js";
import { loadingPlot } from "./plots.js";
import { allStored, fieldsOfPage, filterOf, queryCard, queryLink, spanOf } from "./query.js";
import { readingCard } from "./reading.js";

const LISTED_LABELS = 50;
const MOST_LABELS = 1000;
const PLOTTED_LABELS = 8;
const SHOWN_FINDINGS = 50;

function labelsOf(component, mode) {
  return strong(component.top[mode]).map((it) => it.label);
}

// A component's strong labels, by mode. A mode with too many is left out, and so keeps a query's own filter.
function listedLabels(component, modes, most) {
  return Object.fromEntries(modes.map((mode) => [mode, labelsOf(component, mode)]).filter(([, all]) => all.length < most));
}

// Findings that have expired count too, for as long as their cells are stored.
function readCampaigns(version, top) {
  return postCells(version, "decompose", { findings: true, top, ...allStored(version) });
}

function leftOut({ left_out: ids }) {
  return ids.length > 0 && caveat(`There was no room for ${count(ids.length)} of the findings.`);
}

// A component's strongest hour need not have the most flows, so each is given that of the cells
// that `filterFor` chooses for it. It has none if those cannot be read.
function withBusiest(version, cluster, components, filterFor) {
  const add = async (it) => {
    const query = { ...filterFor(it), group_by: ["hour"], order_by: "count", limit: 1 };
    const reply = await postCells(version, "query", query).catch((error) => {
      if (![404, 410, 413].includes(error.status)) throw error;
    });
    return { ...it, busiest: reply?.rows[0]?.hour };
  };
  return cluster.bin_seconds ? Promise.all(components.map(add)) : components;
}

// `first` and `last` give a component's cells on either side of its labels.
function componentsTable(components, cluster, [firstTitles, first], last) {
  const modes = cluster.modes.filter((mode) => mode !== "hour");
  const busiest = (it) => (cluster.bin_seconds ? [it.busiest === undefined ? "Unknown" : label("hour", it.busiest)] : []);
  const row = (it) => [...first(it), ...modes.map((mode) => labels(mode, labelsOf(it, mode), 2)), ...busiest(it), last(it)];
  const titles = [...firstTitles, ...modes.map(modeTitle), ...(cluster.bin_seconds ? ["Busiest (UTC)"] : []), ">"];
  const whole = table(titles, components.map(row));
  whole.classList.add("patterns");
  return whole;
}

export function campaignsPage(refresh) {
  async function read(version, _, cluster) {
    const model = await readCampaigns(version, 3);
    const held = model.components.filter((it) => it.findings.length > 0);
    const components = await withBusiest(version, cluster, held, ({ findings }) => ({ findings, ...allStored(version) }));
    const describe = async (it) => ({ ...it, kind: (await getJson(version, `findings/${it.findings[0]}`)).kind });
    const described = await Promise.all(components.map(describe));
    return { ...model, components: described.sort((a, b) => b.findings.length - a.findings.length) };
  }

  const { element, update } = readingCard("Campaigns", refresh, read, (model, cluster) => {
    if (!model.components.length) return { body: leftOut(model) || empty("There are no findings to group.") };
    const first = [["Kind", ">Findings"], (it) => [badge(it.kind), count(it.findings.length)]];
    const last = (it) => el("a", { href: `#/campaigns/${it.findings[0]}` }, "Details");
    const note = `These hold ${count(model.findings)} of ${count(model.findings + model.left_out.length)} findings${spanOf(model, cluster)}.`;
    const list = componentsTable(model.components, cluster, first, last);
    return { body: [leftOut(model), list, el("div", { class: "toolbar faint" }, note)] };
  });
  return { element, update: async (...state) => void update(...state) };
}

// A few early tries make no finding, so a sweep's victims lead on to all that its sources called on its ports.
function victimsLinks({ scanned, src, port }, { findings, ...fields }) {
  const isCut = Math.max(src.length, port.length) >= MOST_LABELS;
  const wider = queryLink(`All that its ${isCut ? "strongest " : ""}sources called on its ports`, { src, port, ...fields });
  return [queryLink("Open as a query", { findings, ...fields }), scanned === "dst" && wider];
}

// A campaign has no id, since each decomposition finds it anew. So it is known by any of its findings.
export function campaignPage(refresh, id) {
  let subject;

  async function read(version) {
    const finding = await getJson(version, `findings/${encodeURIComponent(id)}`);
    const model = await readCampaigns(version, MOST_LABELS);
    const components = model.components.filter((it) => it.findings.includes(finding.id));
    const ids = [...new Set([finding.id, ...components.flatMap((it) => it.findings)])];
    const findings = await Promise.all(ids.slice(0, SHOWN_FINDINGS).map((it) => getJson(version, `findings/${it}`)));
    const all = (mode) => [...new Set([...finding[mode], ...components.flatMap((it) => it.top[mode].map((top) => top.label))])];
    subject = { ids, kind: finding.kind, scanned: scannedMode(finding), src: all("src"), port: all("port") };
    refresh();
    return { ...model, components, ids, findings };
  }

  const campaign = readingCard(`The campaign of finding #${id}`, refresh, read, (model, cluster) => {
    const { components, ids, findings } = model;
    const plot = (it, mode) => card(modeTitle(mode), "", loadingPlot(mode, strong(it.top[mode]).slice(0, PLOTTED_LABELS)));
    const notes = [
      !components.length && "No component holds this finding, so others like it may have been missed.",
      ids.length > findings.length && `These are ${count(findings.length)} of its ${count(ids.length)} findings.`,
    ];
    return {
      body: [notes.filter(Boolean).map(caveat), findingsTable(findings, cluster)],
      below: components.map((it) => el("div", { class: "columns" }, ["src", "dst", "port"].map((mode) => plot(it, mode)))),
    };
  });
  const queryAt = (version) => ({
    findings: subject.ids,
    group_by: [subject.kind === "beacon" ? "src" : "dst"],
    order_by: "count",
    ...allStored(version),
  });
  const victims = queryCard("Its victims", refresh, queryAt, { link: (body) => victimsLinks(subject, body) });
  victims.element.classList.add("victims");

  async function update(version, cluster) {
    campaign.update(version, cluster);
    if (subject) victims.update(version, cluster);
  }

  return { element: el("div", {}, campaign.element, victims.element), update };
}

export function patternsPage(refresh) {
  const fields = fieldsOfPage();

  async function read(version, _, cluster) {
    const filter = filterOf(fields, cluster);
    const model = await postCells(version, "decompose", { ...filter, top: MOST_LABELS });
    const filterFor = (it) => ({ ...filter, ...listedLabels(it, cluster.modes, MOST_LABELS) });
    return { ...model, components: await withBusiest(version, cluster, model.components, filterFor) };
  }

  const { element, update } = readingCard("Patterns", refresh, read, (model, cluster) => {
    if (!model.components.length) return { body: empty("These cells have no pattern.") };
    const modes = cluster.modes.filter((mode) => mode !== "hour");
    const cellsOf = (it) => queryLink("Rows", { ...Object.fromEntries(fields), ...listedLabels(it, modes, LISTED_LABELS) });
    const list = componentsTable(model.components, cluster, [[">Weight"], (it) => [real(it.weight)]], cellsOf);
    const note = `The fit is ${model.fit.toFixed(3)}, on ${count(model.nonzeros)} cells${spanOf(model, cluster)}.`;
    return { body: [list, el("div", { class: "toolbar faint" }, note)] };
  });
  return { element, update: async (...state) => void update(...state) };
}
