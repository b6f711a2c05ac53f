// The list of traffic that findings leave out, for all analysts and on every node.

import { getKnownGood, send } from "./api.js";
import { card, caveat, el, empty, show, table } from "./dom.js";
import { count, label, notSaved, time } from "./format.js";
import { fieldsOfPage } from "./query.js";

// Leads to the form, which is filled in but not sent.
export function knownGoodLink(text, fields) {
  return el("a", { href: `#/known-good?${new URLSearchParams(fields)}` }, text);
}

// The narrowest entry that hides a finding.
export function entryFor({ kind, src, dst, port, counts }) {
  const ports = counts.ports === 1 && { port };
  if (kind === "beacon") return { host: dst, ...(counts.sources === 1 && { peer: src }), ...ports };
  return { host: src, ...(counts.destinations === 1 && { peer: dst }), ...ports };
}

const MOST_SHOWN = 200;
const FIELDS = {
  host: ["Hosts or networks", "192.0.2.10, 10.0.0.0/24"],
  peer: ["Only with peer", "Any"],
  port: ["Only on port", "Any"],
  reason: ["Reason", "Why it is harmless"],
  until: ["Until (UTC)", "7d or 2030-01-31 08:00"],
};

export function knownGoodPage(refresh) {
  const given = fieldsOfPage();
  const fault = el("p", { class: "fault", role: "alert", hidden: "" });
  const list = el("div", { class: "entries" });
  const search = el("input", { name: "entry", type: "search", placeholder: "Search", "aria-label": "Search", oninput: refresh });

  async function save(change) {
    fields.disabled = true;
    try {
      await send("POST", "known-good", change);
      fault.hidden = true;
    } catch (error) {
      fault.textContent = notSaved(error);
      fault.hidden = false;
      fault.scrollIntoView({ block: "center" });
    }
    fields.disabled = false;
    refresh();
    return fault.hidden;
  }

  async function onsubmit(event) {
    event.preventDefault();
    const entry = Object.fromEntries([...new FormData(form)].filter(([, text]) => text.trim()));
    if (!(await save({ add: { ...entry, host: entry.host?.split(/[\s,]+/).filter(Boolean) } }))) return;
    for (const name in FIELDS) form[name].value = "";
    if (form.isConnected) history.replaceState(history.state, "", "#/known-good");
  }

  const row = ({ host, peer, port, reason, until, ended, author, time: added }) => [
    label("src", host),
    peer ? label("dst", peer) : "Any",
    port ?? "Any",
    el("span", { class: "reason" }, reason),
    until ? [ended && el("span", { class: "badge late" }, "Ended"), time(until)] : "No end",
    el("span", { class: "time" }, added && time(added), " ", author),
    el("button", { onclick: () => save({ remove: { host, peer, port } }) }, "Remove"),
  ];

  async function update() {
    const { entries } = await getKnownGood();
    entries.sort((a, b) => b.time - a.time);
    const titles = ["Host", "Peer", "Port", "Reason", "Until (UTC)", "Added", ">"];
    const wanted = search.value.trim().toLowerCase();
    const matching = entries.filter((it) => [it.host, it.peer, it.port, it.reason, it.author].join(" ").toLowerCase().includes(wanted));
    const shown = matching.slice(0, MOST_SHOWN);
    const keys = shown.map((it) => `${it.host} ${it.peer} ${it.port}`);
    const none = empty(entries.length ? "No entry matches." : "Nothing is hidden.");
    const rest = `These are the newest ${count(shown.length)} of ${count(matching.length)}. Search to see others.`;
    show(list, shown.length ? table(titles, shown.map(row), keys) : none, shown.length < matching.length && caveat(rest));
  }

  const field = ([name, [title, placeholder]]) =>
    el("label", {}, title, el("input", { name, placeholder, value: given.get(name) ?? "", spellcheck: "false" }));
  const button = el("button", { class: "primary" }, "Hide");
  const fields = el("fieldset", { class: "toolbar fields" }, Object.entries(FIELDS).map(field), button);
  const form = el("form", { id: "known-good", onsubmit }, fields);
  const note = "Hides a host's scans and calls, and beacons to it, from the next survey on. A scan of it stays";
  const element = el("div", {}, card("Hide for all analysts", note, fault, form), card("Known good", search, list));
  return { element, update, needsNoVersion: true };
}
