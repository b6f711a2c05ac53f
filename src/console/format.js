// Turns the model's numbers and labels into text and links.

import { el } from "./dom.js";

export const KINDS = {
  port_scan: "Port scan",
  host_scan: "Host scan",
  beacon: "Beacon",
  distributed_scan: "Distributed scan",
};

export const STATUSES = { new: "New", investigating: "Investigating", confirmed: "Confirmed", false: "False alarm" };

export const DIRECTIONS = { "": "Any direction", inbound: "Inbound", outbound: "Outbound", internal: "Internal", external: "External" };

// The model's label of a port's unsure rows is so much higher than the port.
const UNSURE_OFFSET = 65536;
const MOST_TAGS = 3;
const UNSURE = "Rows of a log that may or may not begin a connection";

export function count(number) {
  return Math.round(number).toLocaleString("en-US");
}

// As in "12K".
export function brief(number) {
  return number.toLocaleString("en-US", { notation: "compact" });
}

// With all its digits, since a cell's count need not be whole.
export function exact(number) {
  return number.toLocaleString("en-US", { maximumSignificantDigits: 21 });
}

export function real(number) {
  return Math.abs(number) >= 1000 ? count(number) : number.toPrecision(3);
}

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(number, 1)) / 3));
  return `${(number / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

// In UTC, as in "2024-04-19 13:00".
export function time(seconds) {
  return new Date(seconds * 1000).toISOString().slice(0, 16).replace("T", " ");
}

// Without an answer, a change may still be made.
export function notSaved(error) {
  return `This ${error.status < 500 ? "was not" : "may not have been"} saved: ${error.message}.`;
}

// The mode that a scan ranges over, or undefined for a beacon.
export function scannedMode({ kind, counts }) {
  return { port_scan: "port", host_scan: "dst", distributed_scan: counts.ports === 1 ? "dst" : "port" }[kind];
}

// What hosts.js has learnt, by host.
export const knownHosts = new Map();

// What goes after a host's address.
export function hostParts(host) {
  const { name, site, tags = [], organisation, country } = knownHosts.get(host) ?? {};
  const text = name ?? organisation ?? (host.includes("@") ? null : site);
  const title = [name, site && `Site ${site}`, organisation, country].filter(Boolean).join(", ");
  const tagged = tags.slice(0, MOST_TAGS).map((it) => el("span", { class: "tag" }, ` ${it}`));
  const others = tags.slice(MOST_TAGS);
  if (others.length) tagged.push(el("span", { class: "tag", title: others.join(", ") }, ` +${others.length}`));
  return text ? [el("span", { class: "name", title }, ` ${text}`), ...tagged] : tagged;
}

export function label(mode, value) {
  if (mode === "hour") return el("span", { class: "time" }, time(value));
  if (mode === "port" && value >= UNSURE_OFFSET) {
    return el("span", { title: UNSURE }, label(mode, value - UNSURE_OFFSET), el("span", { class: "faint" }, " unsure"));
  }
  const link = el("a", { class: "label", href: `#/lookup/${encodeURIComponent(value)}` }, value);
  if ((mode === "src" || mode === "dst") && !value.includes("/")) {
    link.dataset.host = value;
    link.append(...hostParts(value));
  }
  return link;
}

export function labels(mode, values, most) {
  const shown = values.slice(0, most).map((value) => label(mode, value));
  const more = values.length > most && el("span", { class: "faint" }, "…");
  return el("span", { class: "labels" }, shown, more);
}

// The title and the cell of a column of unsure counts, as lists that are empty unless some row has one.
export function unsureColumn(rows) {
  const hasAny = rows.some((it) => it.unsure > 0);
  return { titles: hasAny ? [">Unsure"] : [], of: (it) => (hasAny ? [el("span", { title: UNSURE }, exact(it.unsure ?? 0))] : []) };
}

export function modeTitle(mode) {
  return { src: "Source", dst: "Destination", port: "Port", hour: "Time (UTC)" }[mode] ?? mode;
}

export function componentLink(id) {
  return el("a", { href: `#/components/${id}` }, `#${id}`);
}

export function badge(kind) {
  return el("span", { class: `badge ${kind}` }, KINDS[kind] ?? kind);
}

export function cancelledBadge(component) {
  const title = "Other components take back most of it, so it describes no traffic";
  return component.cancelled && el("span", { class: "badge cancelled", title }, "Cancelled out");
}

export function badgesOf(id, findings) {
  const kinds = findings.filter((it) => it.components.includes(id)).map((it) => it.kind);
  return [...new Set(kinds)].map(badge);
}
