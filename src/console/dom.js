// Builds elements. Strings always become text nodes, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice(2), value);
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

export function card(title, note, ...children) {
  const heading = el("div", { class: "heading" }, el("h2", {}, title), el("span", {}, note));
  return el("section", { class: "card" }, heading, children);
}

export function empty(text) {
  return el("p", { class: "empty" }, text);
}

// A title that starts with ">" heads a column of numbers.
export function table(titles, rows) {
  const style = (column) => ({ class: titles[column].startsWith(">") ? "number" : "" });
  const head = titles.map((title, column) => el("th", style(column), title.replace(/^>/, "")));
  const body = rows.map((row) =>
    el(
      "tr",
      {},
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
