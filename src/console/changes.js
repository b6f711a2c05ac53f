// What changed in the model since a time, or since a version.

import { getJson, readHours, readJson } from "./api.js";
import { strong } from "./components.js";
import { card, caveat, el, empty, show, table } from "./dom.js";
import { cancelledBadge, componentLink, count, labels, modeTitle, time } from "./format.js";
import { fieldsOfPage, timeOf } from "./query.js";

// A component's weight in an hour must change by this factor to be listed.
const LEAST_FACTOR = 2;
// Below this share of its peak, a component is silent.
const SILENT_SHARE = 0.02;
// A component has a rhythm if it returns twice in so many hours.
const RHYTHM_HOURS = 24;

function topLabels(component, modes) {
  return modes.map((mode) => labels(mode, strong(component.top?.[mode] ?? []).map((it) => it.label), 2));
}

async function sinceVersion(version, since, components, modes) {
  const { born, retired } = await readJson(version, "changes", { since });
  const row = (change, { id }, when) => {
    const component = components.find((it) => it.id === id) ?? {};
    return [change, [componentLink(id), " ", cancelledBadge(component)], ...topLabels(component, modes), count(when)];
  };
  return {
    title: `Since version ${count(since)}`,
    last: [">In version"],
    rows: [...born.map((it) => row("Born", it, it.born)), ...retired.map((it) => row("Retired", it, it.retired))],
  };
}

function secondsOf(text) {
  const given = timeOf(text);
  if (typeof given === "number") return given;
  const [, day, clock = "00:00"] = text.match(/^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d(?::\d\d)?))?Z?$/) ?? [];
  return day ? Date.parse(`${day}T${clock}Z`) / 1000 : NaN;
}

// `now` is undefined for a component that the model no longer has.
function changeOf({ then, peak, now }) {
  if (now === undefined) return "Retired";
  if (now > Math.max(LEAST_FACTOR * then, SILENT_SHARE * peak)) return then < SILENT_SHARE * peak ? "Began" : "Grew";
  if (peak > LEAST_FACTOR * then) return "Spiked";
  if (then > LEAST_FACTOR * now) return now < SILENT_SHARE * then ? "Stopped" : "Shrank";
  return null;
}

// The hours for which a component regularly pauses, as a beacon does that calls every few hours.
function usualPause(weights) {
  const least = Math.max(...weights) / LEAST_FACTOR;
  const active = weights.flatMap((weight, i) => (weight > least ? [i] : []));
  const pauses = active.slice(1).map((at, i) => at - active[i] - 1);
  return pauses.sort((a, b) => b - a)[1] ?? 0;
}

// The ids of the changed components that others take back, overall or in the hour that would be
// reported. They describe no traffic, so their changes are none of the traffic's.
async function cancelledAmong(version, changed, old) {
  const hourOf = (it) => (["Began", "Grew", "Spiked"].includes(changeOf(it)) ? it.busiest : old.hour);
  const inDoubt = changed.filter((it) => !it.cancelled);
  const read = async (hour) => [hour, hour === old.hour ? old : await getJson(version, `hours/${hour}/components`)];
  const models = new Map(await Promise.all([...new Set(inDoubt.map(hourOf))].map(read)));
  const isCancelled = (it) => it.cancelled || models.get(hourOf(it)).components.some((own) => own.id === it.id && own.cancelled);
  return changed.filter(isCancelled).map((it) => it.id);
}

// Compares the last hour up to that time with those after it. The history has the model that an hour
// had as it left the window.
async function sinceTime(version, text, components, modes) {
  const seconds = secondsOf(text);
  if (Number.isNaN(seconds)) return { fault: "Give a span such as 8h or 7d, a time such as 2030-01-31 08:00, or a version" };
  const hours = await readHours(version);
  const wanted = hours.findLast((it) => it.hour <= seconds)?.hour ?? (version.window_start ? seconds : hours[0]?.hour);
  const old = await getJson(version, `hours/${wanted ?? seconds}/components`);
  const later = hours.filter((it) => it.hour > old.hour);
  if (!later.length) return { fault: `The model has no hour after ${time(old.hour)} UTC` };
  const earlier = hours.filter((it) => it.hour <= old.hour).slice(-RHYTHM_HOURS);
  const weights = new Map(old.components.map((it) => [it.id, { ...it, then: Math.abs(it.weight_in_hour) }]));
  for (const it of components) {
    const weightIn = (row) => Math.abs(it.weight * row.values[it.id]);
    const busiest = later.reduce((best, row) => (weightIn(row) > weightIn(best) ? row : best));
    const pause = usualPause(earlier.map(weightIn));
    // The newest hour is still filling, so the one before it counts too.
    const now = Math.max(...hours.slice(-Math.min(later.length, 2) - pause).map(weightIn));
    const then = Math.max(weights.get(it.id)?.then ?? 0, ...earlier.slice(-1 - pause).map(weightIn));
    const peak = weightIn(busiest);
    const isSilent = hours.some((row) => SILENT_SHARE * weightIn(row) > Math.max(then, peak));
    if (isSilent) weights.delete(it.id);
    else weights.set(it.id, { ...it, then, peak, now, busiest: busiest.hour });
  }
  const size = ({ then, peak = 0, now = 0 }) => Math.max(peak - then, then - now);
  const row = (it) => [
    changeOf(it),
    componentLink(it.id),
    ...topLabels(it, modes),
    ...[it.then, it.now, it.peak].map((weight) => weight !== undefined && weight.toFixed(1)),
    it.peak > it.then && el("span", { class: "time" }, time(it.busiest)),
  ];
  const changed = [...weights.values()].filter(changeOf).sort((a, b) => size(b) - size(a));
  const cancelled = await cancelledAmong(version, changed, old);
  return {
    cancelled,
    title: `Since ${time(old.hour)} UTC`,
    note: `Components whose weight in an hour has doubled or halved, in the hours from ${time(later[0].hour)} on`,
    last: [">Then", ">Now", ">Peak since", "At (UTC)"],
    rows: changed.filter((it) => !cancelled.includes(it.id)).map(row),
  };
}

export function changesPage(refresh) {
  const since = fieldsOfPage().get("since")?.trim() ?? "";
  const result = el("div", { class: "patterns" });
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = `#/changes?${new URLSearchParams(new FormData(event.target))}`;
    refresh();
  };
  const input = el("input", { name: "since", value: since, placeholder: "8h, 7d, 2030-01-31 08:00, or a version" });
  const fields = [el("label", {}, "What changed in the model since", input), el("button", { class: "primary" }, "Show")];

  async function update(version, cluster) {
    if (!since) return;
    const modes = cluster.modes.filter((mode) => mode !== "hour");
    const { components } = await readJson(version, "components", { top: 3 });
    const compare = /^\d+$/.test(since) || !cluster.bin_seconds ? sinceVersion : sinceTime;
    const { title, note, last, rows, cancelled = [], fault } = await compare(version, since, components, modes).catch((error) => {
      if (![400, 404, 410].includes(error.status)) throw error;
      return { fault: `There is nothing to compare with: ${error.message}` };
    });
    if (fault) return show(result, caveat(`${fault}.`));
    const titles = ["Change", "Component", ...modes.map(modeTitle), ...last];
    const links = el("span", { class: "labels" }, cancelled.map(componentLink));
    const rest = cancelled.length > 0 && caveat(["This leaves out components that others cancel, since they describe no traffic: ", links]);
    show(result, card(title, note, rows.length ? table(titles, rows) : !rest && empty("No component has changed."), rest));
  }

  const form = el("form", { class: "card", onsubmit }, el("div", { class: "toolbar fields" }, fields));
  return { element: el("div", {}, form, result), update };
}
