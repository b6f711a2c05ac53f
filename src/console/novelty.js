// What is new: a version's sparse patterns, on a page of their own and on a host's.

import { readJson } from "./api.js";
import { card, caveat, choice, el, empty, scrollToTopOf, showRows, table } from "./dom.js";
import { DIRECTIONS, count, label, time } from "./format.js";
import { meter, smallTimePlot, timeAxis } from "./plots.js";
import { fieldsOfPage, queryLink } from "./query.js";

const PAGE = 25;
const MOST_LABELS = 256;
const MODES = ["src", "dst", "port"];

// The narrowest network that has both hosts, if they are of IPv4 and of one site.
function networkOf([first, last]) {
  const [a, b] = [first, last].map((it) => it.match(/^(\d+\.\d+\.\d+\.\d+)(@.+)?$/));
  if (!a || !b || a[2] !== b[2]) return null;
  const [low, high] = [a, b].map((it) => it[1].split(".").reduce((sum, byte) => sum * 256 + Number(byte), 0));
  const bits = Math.clz32(low ^ high);
  const start = low - (low % 2 ** (32 - bits));
  return `${[24, 16, 8, 0].map((shift) => (start >>> shift) & 255).join(".")}/${bits}${a[2] ?? ""}`;
}

const rangeOf = (mode, range) => (mode === "port" ? range.join("-") : networkOf(range));
const labelsOf = (pattern, mode) => pattern.top[mode].map((it) => it.label);

// A mode that may have only a sample of its labels is given by its range, which may have strangers.
// If that is no network, the sample stands for it.
function cellsLink(pattern, periodSeconds) {
  const fields = { from: pattern.first_seen, to: pattern.last_seen + periodSeconds };
  const isSampled = (total, { length }) => (total === null ? length > 1 : total > length);
  const sampled = MODES.filter((mode) => isSampled(pattern.counts[mode], pattern.top[mode]));
  const ranges = Object.fromEntries(sampled.map((mode) => [mode, rangeOf(mode, pattern.ranges[mode])]));
  for (const mode of MODES) {
    const chosen = ranges[mode] ?? labelsOf(pattern, mode);
    if (chosen.length) fields[mode] = chosen;
  }
  const text = sampled.some((mode) => !ranges[mode]) ? "Cells of some of its hosts" : sampled.length ? "Cells in its ranges" : "Cells";
  return queryLink(text, fields);
}

function patternsTable({ patterns, period_seconds: periodSeconds }) {
  const axis = timeAxis(
    patterns.flatMap((it) => labelsOf(it, "hour")),
    periodSeconds,
  );
  const side = (it, mode) => [
    it.top[mode].length ? label(mode, it.top[mode][0].label) : el("span", { class: "faint" }, "Left out"),
    (it.counts[mode] ?? it.top[mode].length) > 1 && el("div", { class: "faint" }, it.counts[mode] ? `${it.counts[mode] > MOST_LABELS ? "About " : ""}${count(it.counts[mode])} in all` : "And others"),
  ];
  const row = (it) => [
    el("span", { class: "score" }, meter(it.score), it.score.toFixed(2)),
    ...MODES.map((mode) => side(it, mode)),
    it.counts.flows !== null && count(it.counts.flows),
    smallTimePlot(it.top.hour, axis),
    el("span", { class: "time" }, time(it.first_seen)),
    el("span", { class: "labels" }, it.findings.slice(0, 3).map((id) => el("a", { href: `#/findings/${id}` }, `#${id}`)), it.findings.length > 3 && "…"),
    cellsLink(it, periodSeconds),
  ];
  const titles = ["Score", "Source", "Destination", "Port", ">Flows", "Over time", "First seen (UTC)", "Findings", ">"];
  const whole = table(titles, patterns.map(row), patterns.map((it) => `pattern ${it.id}`));
  whole.classList.add("patterns", "novelty");
  return whole;
}

const readPatterns = (version, filter, limit) => readJson(version, "patterns", { ...filter, limit, top: MOST_LABELS });

// For a host's page. It is false if the host has none.
export async function patternsCard(version, filter) {
  const reply = await readPatterns(version, filter, PAGE / 5);
  const { patterns, total } = reply;
  const all = total > patterns.length ? el("a", { href: `#/new?${new URLSearchParams(filter)}` }, `All ${count(total)}`) : "";
  return total > 0 && card("New patterns that name it", all, patternsTable(reply));
}

// The filters are kept in the page's address.
export function noveltyPage(refresh) {
  const filters = fieldsOfPage();
  const set = (name, value) => {
    filters.delete("offset");
    if (value) filters.set(name, value);
    else filters.delete(name);
    history.replaceState(history.state, "", `#/new?${filters}`);
    refresh();
  };
  const onchange = ({ target }) => set(target.name, target.value.split(/[\s,]+/).filter(Boolean).join(","));
  const field = ([name, placeholder]) =>
    el("input", { name, value: filters.get(name) ?? "", placeholder, "aria-label": placeholder, spellcheck: "false", onchange });
  const fields = { site: "Only sites", tag: "Only tags", min_score: "Least score", host: "Only hosts", port: "Only port", hide: "Without hosts" };
  const direction = choice({ name: "direction", "aria-label": "Direction", onchange }, DIRECTIONS, filters.get("direction"));
  const list = el("div");
  const element = card("What is new", "Much that is new is harmless", el("div", { class: "toolbar" }, direction, Object.entries(fields).map(field)), list);

  function pager({ total, next }) {
    const offset = Number(filters.get("offset"));
    const turnTo = (to) => {
      set("offset", to);
      scrollToTopOf(element);
    };
    const button = (text, to) => el("button", { "data-key": text, onclick: () => turnTo(to) }, text);
    const place = offset < total ? `${count(offset + 1)} to ${count(next ?? total)} of ${count(total)}` : `${count(total)} in all`;
    return el("div", { class: "toolbar" }, place, offset > 0 && button("Previous", Math.max(Math.min(offset, total) - PAGE, 0)), next && button("Next", next));
  }

  async function update(version, cluster) {
    if (!cluster.bin_seconds) return showRows(list, empty("This tensor is not of flows."));
    let reply;
    try {
      reply = await readPatterns(version, Object.fromEntries(filters), PAGE);
    } catch (error) {
      if (![400, 403].includes(error.status)) throw error;
      return showRows(list, caveat(`These filters cannot be used: ${error.message}.`));
    }
    const none = [...filters].length ? "No pattern matches." : "Nothing is new. Patterns begin with the third hour of data.";
    showRows(list, reply.patterns.length ? patternsTable(reply) : empty(none), reply.total > 0 && pager(reply));
  }

  return { element, update };
}
