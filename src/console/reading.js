// A part of a page whose answer takes work on many nodes. It is read once, and again only when asked
// for, and the page does not wait for it.

import { card, caveat, el, empty, scrollToTopOf, show } from "./dom.js";
import { count } from "./format.js";
import { noteOnCells } from "./staleness.js";

// Asks each such part of the page to read again.
export function readAgain() {
  for (const it of document.querySelectorAll(".reading")) it.dispatchEvent(new Event("again"));
}

// The browser does nothing for the address that it is at, but to ask again is to want a new answer.
export function goTo(hash) {
  const before = location.href;
  location.hash = hash;
  if (location.href === before) readAgain();
}

// `read(version, after, cluster)` gives a reply with its `age`, and `next` if there is a further page.
// `draw(reply, cluster, redraw)` gives the card's `body`, and may give `buttons` and what goes `below`.
// `explain(error, again)` may give what to show for a refusal that the reader can get past.
export function readingCard(title, refresh, read, draw, explain) {
  const [fault, age, content] = [el("div"), el("div"), el("div")];
  const element = el("div", { class: "reading" }, fault, age, content);
  let wanted = {};
  let isReading = false;
  let trail = []; // The `after` of each page up to the one that is shown.

  function want(after) {
    wanted = { after };
    refresh();
  }

  const button = (text, after) => el("button", { "data-key": text, onclick: () => want(after) }, text);
  element.addEventListener("again", () => want());

  function paint(reply, cluster) {
    const { body, buttons, below } = draw(reply, cluster, () => paint(reply, cluster));
    const turns = () => [trail.length > 1 && button("Previous", trail.at(-2)), reply.next && button("Next", reply.next)];
    const all = el("span", { class: "labels" }, button("Read again"), turns(), buttons);
    const footer = turns().some(Boolean) && el("div", { class: "toolbar turns" }, turns());
    show(content, card(`${title}, read at version ${count(reply.age.version)}`, all, body, footer), below);
    age.replaceChildren(noteOnCells(reply.age));
  }

  async function update(version, cluster) {
    if (!wanted || isReading) return;
    const asked = wanted;
    isReading = true;
    if (!content.firstChild && !fault.firstChild) show(fault, el("section", { class: "card" }, empty(`${title}: reading`)));
    try {
      const reply = await read(version, asked.after, cluster);
      if (!element.isConnected) return;
      const hasTurned = trail.length > 0 && trail.at(-1) !== asked.after;
      const seen = trail.indexOf(asked.after);
      trail = [...(seen < 0 ? trail : trail.slice(0, seen)), asked.after];
      paint(reply, cluster);
      if (hasTurned) scrollToTopOf(element);
      show(fault);
      if (wanted === asked) wanted = null;
      else refresh();
    } catch (error) {
      // A refusal would only be repeated, and a page that has expired must start from the first.
      const isFinal = [400, 404, 410, 413].includes(error.status);
      if (isFinal && wanted === asked) wanted = null;
      const again = button("Try again", isFinal ? undefined : asked.after);
      show(fault, card(title, again, explain?.(error, want) || caveat(`The cells were not read: ${error.message}.`)));
    } finally {
      isReading = false;
    }
  }

  return { element, update };
}
