// Builds elements. Strings always become text nodes, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function el(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Makes `old` like `fresh` in place, and returns the node that now stands for both.
function patch(old, fresh) {
  if (old?.nodeName !== fresh.nodeName) return fresh;
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return old;
  }
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    // The content security policy allows styles only through the object model.
    if (name === "style") old.style.cssText = value;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  old.onclick = fresh.onclick;
  patchChildren(old, [...fresh.childNodes]);
  return old;
}

// A child is matched by its `data-key`, or else by its place.
function patchChildren(parent, children) {
  const keyOf = (node, place) => node.dataset?.key ?? place;
  const olds = new Map([...parent.childNodes].map((node, place) => [keyOf(node, place), node]));
  const nodes = children.map((fresh, place) => patch(olds.get(keyOf(fresh, place)), fresh));
  const kept = new Set(nodes);
  for (const old of olds.values()) if (!kept.has(old)) old.remove();
  const focused = document.activeElement;
  nodes.forEach((node, place) => {
    if (parent.childNodes[place] !== node) parent.insertBefore(node, parent.childNodes[place] ?? null);
  });
  if (focused !== document.activeElement) focused.focus({ preventScroll: true });
}

// Makes these the children of `parent`. What is already there is changed and not replaced, so an
// update keeps the reader's scroll and focus, and does not swallow a click.
export function show(parent, ...children) {
  patchChildren(parent, [...el("div", {}, children).childNodes]);
}

// The same for a list whose rows may change places. The browser would follow one row wherever it
// went, so this keeps most of those that are in view where they were.
export function showRows(parent, ...children) {
  const topOf = (element) => element.getBoundingClientRect().top;
  const rows = topOf(parent) < 0 ? [...parent.querySelectorAll("tbody tr")] : [];
  const seen = rows.map((row) => [row, topOf(row)]).filter(([, top]) => top >= 0 && top < innerHeight);
  parent.style.overflowAnchor = "none";
  show(parent, children);
  const moves = seen.filter(([row]) => row.isConnected).map(([row, top]) => topOf(row) - top);
  const usual = moves.sort((a, b) => a - b)[moves.length >> 1];
  if (usual) scrollBy(0, usual);
}

// For a list that has turned to another page. It does nothing while the top is in view.
export function scrollToTopOf(element) {
  const hidden = element.getBoundingClientRect().top - document.querySelector("header").offsetHeight;
  if (hidden < 0) scrollBy(0, hidden);
}

export function card(title, note, ...children) {
  const heading = el("div", { class: "heading" }, el("h2", {}, title), el("span", {}, note));
  return el("section", { class: "card" }, heading, children);
}

// `choices` has the titles by value.
export function choice(attributes, choices, chosen) {
  const select = el("select", attributes, Object.entries(choices).map(([value, title]) => el("option", { value }, title)));
  select.value = chosen ?? "";
  return select;
}

export function empty(text) {
  return el("p", { class: "empty" }, text);
}

// Says that what follows is not the whole truth.
export function caveat(text) {
  return el("p", { class: "caveat" }, text);
}

// A title that starts with ">" heads a column of numbers. `keys` tell rows apart across updates.
export function table(titles, rows, keys = []) {
  const style = (column) => ({ class: titles[column].startsWith(">") ? "number" : "" });
  const head = titles.map((title, column) => el("th", style(column), title.replace(/^>/, "")));
  const body = rows.map((row, place) =>
    el(
      "tr",
      { "data-key": keys[place] ?? `row ${place}` },
      row.map((cell, i) => el("td", style(i), cell)),
    ),
  );
  const whole = el("table", {}, el("thead", {}, el("tr", {}, head)), el("tbody", {}, body));
  return el("div", { class: "scroll" }, whole);
}

export function figures(pairs) {
  const figure = ([name, value]) => el("div", {}, el("dt", {}, name), el("dd", {}, value));
  return el("dl", { class: "figures" }, pairs.map(figure));
}
