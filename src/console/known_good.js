// The list of traffic that findings leave out, for all analysts and on every node.

import { getKnownGood, send } from "./api.js";
import { objectionToChanges } from "./caller.js";
import { card, caveat, el, empty, show, table } from "./dom.js";
import { count, label, notSaved, time } from "./format.js";
import { planToHide } from "./hiding.js";
import { fieldsOfPage } from "./query.js";

// Leads to the form, which is filled in but not sent.
export function knownGoodLink(text, fields) {
  return el("a", { href: `#/known-good?${new URLSearchParams(fields)}` }, text);
}

const MOST_SHOWN = 200;
const DOUBLE_CLICK_MS = 800;
const FIELDS = {
  host: ["Hosts or networks", "192.0.2.10, 10.0.0.0/24"],
  peer: ["Only with peer", "Any"],
  port: ["Only on port", "Any"],
  reason: ["Reason", "Why it is harmless"],
  until: ["Until (UTC)", "7d or 2030-01-31 08:00"],
};

export function knownGoodPage(refresh) {
  const given = fieldsOfPage();
  const barred = objectionToChanges() ? { disabled: "", title: objectionToChanges() } : {};
  const fault = el("p", { class: "fault", role: "alert", hidden: "" });
  const list = el("div", { class: "entries" });
  const search = el("input", { name: "entry", type: "search", placeholder: "Search", "aria-label": "Search", oninput: refresh });

  const [plan, total] = [el("div"), el("span", { class: "faint" })];
  const hosts = () => form.host.value.split(/[\s,]+/).filter(Boolean);
  const showTotal = () => show(total, hosts().length > 1 && `This adds ${count(hosts().length)} entries.`);
  let unplanned = given.get("finding");
  let removedAt = -Infinity;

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
    if (!(await save({ add: { ...entry, host: hosts() } }))) return;
    for (const name in FIELDS) form[name].value = "";
    show(plan);
    showTotal();
    if (form.isConnected) history.replaceState(history.state, "", "#/known-good");
  }

  // The next row moves under the pointer, where the rest of a double click would remove it too.
  function remove({ detail: clicks, timeStamp }, scope) {
    if (clicks > 1 || timeStamp < removedAt + DOUBLE_CLICK_MS) return;
    removedAt = timeStamp;
    save({ remove: scope });
  }

  async function fillIn(version) {
    const { entry, notes } = await planToHide(version, unplanned);
    unplanned = null;
    for (const name in entry) form[name].value = entry[name];
    show(plan, notes.map(caveat));
    showTotal();
  }

  const row = ({ host, peer, port, reason, until, ended, sites, author, time: added }) => [
    label("src", host),
    peer ? label("dst", peer) : sites ? `Any of ${sites.join(", ")} or of no site` : "Any",
    port ?? "Any",
    el("span", { class: "reason" }, reason),
    until ? [ended && el("span", { class: "badge late" }, "Ended"), time(until)] : "No end",
    el("span", { class: "time" }, added && time(added), " ", author),
    el("button", { ...barred, onclick: (event) => remove(event, { host, peer, port }) }, "Remove"),
  ];

  async function update(version) {
    if (unplanned && version) await fillIn(version);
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
  const fields = el("fieldset", { class: "toolbar fields", ...barred }, Object.entries(FIELDS).map(field), button, total);
  const form = el("form", { id: "known-good", onsubmit, oninput: showTotal }, fields);
  showTotal();
  const note = "Hides a host's scans and calls, and beacons to it, from the next survey on. A scan of it stays";
  const element = el("div", {}, card("Hide for all analysts", note, fault, plan, barred.title && el("p", { class: "faint objection" }, barred.title), form), card("Known good", search, list));
  return { element, update, needsNoVersion: true };
}
