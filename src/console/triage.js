// A finding's status, owner and notes. Updates of the page leave alone what is being typed.

import { send } from "./api.js";
import { objectionToChanges } from "./caller.js";
import { card, el, show } from "./dom.js";
import { STATUSES, notSaved, time } from "./format.js";

export function triageCard(refresh, id) {
  // Only the fields that this analyst has touched are sent, so that no colleague's change is undone.
  const touched = new Set();
  // A half-typed note outlasts a visit to another page. A status or owner might be out of date by then.
  const draft = `draft ${id}`;
  const oninput = ({ target }) => {
    touched.add(target);
    if (target === note) sessionStorage.setItem(draft, note.value);
  };
  const options = Object.entries(STATUSES).map(([value, title]) => el("option", { value }, title));
  const status = el("select", { name: "status", "aria-label": "Status", oninput, onchange: oninput }, options);
  const owner = el("input", { name: "owner", placeholder: "Owner", "aria-label": "Owner", oninput });
  const note = el("textarea", { name: "note", placeholder: "A note for the next shift", "aria-label": "Note", oninput });
  const fault = el("p", { class: "fault", role: "alert", hidden: "" });
  const [notes, bar] = [el("div"), el("p", { class: "faint objection" })];
  let isSaving = false;

  async function onsubmit(event) {
    event.preventDefault();
    owner.value = owner.value.trim();
    const change = Object.fromEntries([...touched].filter((it) => it !== note || it.value.trim()).map((it) => [it.name, it.value]));
    if (!Object.keys(change).length) return;
    isSaving = fields.disabled = true;
    try {
      const finding = await send("PATCH", `findings/${encodeURIComponent(id)}`, change);
      touched.clear();
      sessionStorage.removeItem(draft);
      note.value = "";
      fault.hidden = true;
      update(finding);
      refresh();
    } catch (error) {
      fault.textContent = notSaved(error);
      fault.hidden = false;
    } finally {
      isSaving = fields.disabled = false;
    }
  }

  function update(finding) {
    bar.textContent = objectionToChanges() || (finding.shared ? "Others share this finding, so its notes are left out, and this token cannot change it." : "");
    bar.hidden = !bar.textContent;
    fields.disabled = isSaving || !bar.hidden;
    if (!touched.has(status)) status.value = finding.status;
    if (!touched.has(owner)) owner.value = finding.owner ?? "";
    const item = (it) => el("p", { class: "note" }, el("span", { class: "time" }, `${time(it.time)} ${it.author}`), it.text);
    show(notes, finding.notes.map(item));
  }

  const fields = el("fieldset", { class: "toolbar" }, status, owner, note, el("button", { class: "primary" }, "Save"));
  const form = el("form", { id: "triage", onsubmit }, fields);
  note.value = sessionStorage.getItem(draft) ?? "";
  if (note.value) touched.add(note);
  return { element: card("Triage", "Shared by all analysts", notes, fault, bar, form), update };
}
