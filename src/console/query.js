// Queries: a card of one's rows, and the page on which an analyst writes one.

import { postCells } from "./api.js";
import { caveat, choice, el, empty, table } from "./dom.js";
import { DIRECTIONS, brief, count, exact, label, modeTitle, time, unsureColumn } from "./format.js";
import { timePlot } from "./plots.js";
import { goTo, readingCard } from "./reading.js";

const PAGE_ROWS = 100;
const MOST_ROWS = 10000;
const SECONDS = { h: 3600, d: 86400 };

// The fields of the page's address are those of a query, with commas in the lists.
export function queryLink(text, fields) {
  return el("a", { href: `#/query?${new URLSearchParams(fields)}` }, text);
}

// The field with which a query reads the history too.
export function allStored(version) {
  return { from: version.history_start ?? 0 };
}

export function spanOf({ from, to }, cluster) {
  const show = (it) => (cluster.bin_seconds ? `${time(it)} UTC` : it);
  return `${from === null ? "" : ` from ${show(from)}`}${to === null ? "" : ` to ${show(to)}`}`;
}

// `queryAt(version, cluster)` gives the body. With `link(body)`, the card leads on to another page.
export function queryCard(title, refresh, queryAt, { limit = PAGE_ROWS, link } = {}) {
  let body;
  let first;
  let firstVersion;
  let hours;
  let shown = 0;
  const starts = new Map(); // The number of the first row after each `next`.
  let acceptsRough = false;

  // A result is kept for a minute. After that, it is made anew and read up to the same place.
  async function readPage(version, after) {
    try {
      return await postCells(version, "query", { ...body, limit, after });
    } catch (error) {
      if (error.status !== 410 || !after) throw error;
      const start = starts.get(after);
      after = undefined;
      for (let left = start; left > 0; left -= MOST_ROWS) {
        after = (await postCells(version, "query", { ...body, limit: Math.min(left, MOST_ROWS), after })).next;
        if (!after) throw error;
      }
      return postCells(version, "query", { ...body, limit, after });
    }
  }

  async function read(version, after, cluster) {
    if (!after) body = { ...(await queryAt(version, cluster)), ...(acceptsRough && { rough: true }) };
    const reply = await readPage(version, after);
    if (!after) firstVersion = reply.version;
    if (!after && cluster.bin_seconds) {
      const byHour = { ...body, group_by: ["hour"], order_by: "labels", limit: MOST_ROWS };
      hours = reply.rows.length ? await postCells(version, "query", byHour) : null;
    }
    first = after ? starts.get(after) : 0;
    shown = reply.rows.length;
    starts.set(reply.next, first + shown);
    return reply;
  }

  function offerRough(error, again) {
    const onclick = () => {
      acceptsRough = true;
      again();
    };
    const text = "Some findings are so large that their hosts are known only roughly, so the rows could have strangers. ";
    return error.code === "rough_findings" && caveat([text, el("button", { onclick }, "Show them anyway")]);
  }

  function draw(reply, cluster) {
    const { group_by: modes, rows, total, warning } = reply;
    const unsure = unsureColumn(rows);
    const row = (it) => [...modes.map((mode) => label(mode, it[mode])), exact(it.count), count(it.cells), ...unsure.of(it)];
    const titles = [...modes.map(modeTitle), cluster.bin_seconds ? ">Flows" : ">Sum", ">Cells", ...unsure.titles];
    const notes = [`Rows ${count(first + 1)} to ${count(first + shown)} of ${total === null ? "too many to count" : count(total)}${spanOf(reply, cluster)}.`];
    if (firstVersion !== reply.version) notes.push(`The first page was of version ${count(firstVersion)}, so rows may have moved.`);
    if (hours?.next) notes.push(`The chart has only the first ${count(MOST_ROWS)} bins.`);
    const points = hours?.rows.map((it) => ({ label: it.hour, value: it.count })) ?? [];
    const hasChart = points.length > 1 && points.some((it) => it.value !== 0);
    if (hasChart && hours.rows.some((it) => it.unsure > 0)) notes.push("The chart leaves out unsure rows.");
    if (hours && hours.version !== reply.version) notes.push(`The chart is of version ${count(hours.version)}.`);
    const found = [
      hasChart && timePlot(points, cluster.bin_seconds, brief),
      table(titles, rows.map(row)),
      el("div", { class: "toolbar faint" }, notes.join(" ")),
    ];
    const none = empty(`No such cell is stored${spanOf(reply, cluster)}.`);
    return { buttons: link?.(body), body: [warning && caveat(`Note that ${warning}.`), rows.length ? found : none] };
  }

  return readingCard(title, refresh, read, draw, offerRough);
}

// "36h" and "7d" count back from now. The node reads any other time.
export function timeOf(text) {
  const [, units, unit] = text.match(/^(\d+)([hd])$/) ?? [];
  return unit ? Math.max(Math.floor(Date.now() / 1000) - units * SECONDS[unit], 0) : text;
}

export function fieldsOfPage() {
  return new URLSearchParams(location.hash.split("?")[1]);
}

export function filterOf(fields, cluster) {
  const filter = {};
  for (const [name, text] of fields) {
    if (cluster.modes.includes(name) || ["findings", "site", "tag"].includes(name)) filter[name] = text.split(/[\s,]+/).filter(Boolean);
    if (name === "direction") filter[name] = text;
    if (name === "from" || name === "to") filter[name] = timeOf(text);
  }
  return filter;
}

function queryForm(fields, cluster) {
  const hints = { src: "10.0.0.0/8", dst: "Hosts or networks", port: "22, 8000-8999", from: "7d or 2026-01-31 08:00" };
  const field = (name, title) => {
    const placeholder = (cluster.bin_seconds && hints[name]) || "";
    return el("label", {}, title, el("input", { name, placeholder, value: fields.get(name) ?? "", spellcheck: "false" }));
  };
  const kept = fields.get("group_by")?.split(",") ?? cluster.modes;
  const box = (mode) => {
    const input = el("input", { type: "checkbox", name: "group_by", value: mode });
    input.checked = kept.includes(mode);
    return el("label", {}, input, modeTitle(mode));
  };
  const orders = { count: "Largest first", cells: "Most cells first", ...(cluster.bin_seconds && { unsure: "Most unsure first" }), labels: "By labels" };
  const order = choice({ name: "order_by", "aria-label": "Order" }, orders, fields.get("order_by") ?? "count");
  const onsubmit = (event) => {
    event.preventDefault();
    const data = new FormData(event.target);
    const asked = new URLSearchParams([...data].map(([name, text]) => [name, text.trim()]).filter(([, text]) => text));
    asked.set("group_by", data.getAll("group_by"));
    goTo(`#/query?${asked}`);
  };
  const listed = cluster.modes.filter((mode) => mode !== "hour").map((mode) => field(mode, modeTitle(mode)));
  const direction = choice({ name: "direction" }, DIRECTIONS, fields.get("direction"));
  if (cluster.bin_seconds) listed.push(field("site", "Sites"), field("tag", "Tags"), el("label", {}, "Direction", direction));
  if (fields.has("findings")) listed.push(field("findings", "Findings"));
  return el(
    "form",
    { class: "card query", onsubmit },
    el("div", { class: "toolbar fields" }, listed, field("from", "From"), field("to", "Before")),
    el("div", { class: "toolbar" }, "Group by", cluster.modes.map(box), order, el("button", { class: "primary" }, "Ask")),
  );
}

export function queryPage(refresh) {
  const fields = fieldsOfPage();
  const form = el("div");
  const queryAt = (_, cluster) => ({
    ...filterOf(fields, cluster),
    group_by: fields.get("group_by")?.split(",").filter(Boolean),
    order_by: fields.get("order_by") ?? "count",
    ...(fields.get("rough") === "true" && { rough: true }),
  });
  const link = () => el("a", { href: `#/patterns?${fields}` }, "Find patterns");
  const rows = queryCard("Rows", refresh, queryAt, { link });

  async function update(version, cluster) {
    if (!form.firstChild) form.append(queryForm(fields, cluster));
    if (fields.size > 0) rows.update(version, cluster);
  }

  return { element: el("div", {}, form, rows.element), update };
}
