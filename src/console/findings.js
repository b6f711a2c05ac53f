import { readJson } from "./api.js";
import { el, empty, figures, show, table } from "./dom.js";
import { KINDS, badge, count, labels, time } from "./format.js";
import { activityStrip, meter, timeAxis } from "./plots.js";

const PAGE = 100;

export function findingsTable(findings, cluster, linked = true) {
  const axis = timeAxis(
    findings.flatMap((it) => it.hours),
    cluster.bin_seconds,
  );
  const row = (it) => [
    badge(it.kind),
    el("span", { class: "score" }, meter(it.score, it.kind), it.score.toFixed(2)),
    labels("src", it.src, 1),
    labels("dst", it.dst, 1),
    labels("port", it.port, 2),
    el("span", { class: "reason" }, it.reason),
    activityStrip(it.hours, axis, it.kind),
    el("span", { class: "time" }, time(it.first_seen)),
    linked && el("a", { href: `#/findings/${it.id}` }, "Details"),
  ];
  const titles = ["Kind", "Score", "Source", "Destination", "Port", "Reason", "Active"];
  const ids = findings.map((it) => `finding ${it.id}`);
  return table([...titles, "First seen (UTC)", ">"], findings.map(row), ids);
}

function summary(version, cluster) {
  return figures([
    ["Version", count(version.version)],
    ["Nonzeros", count(version.nonzeros)],
    [version.fit_is_exact ? "Fit" : "Fit (estimated)", version.fit.toFixed(3)],
    ["Components", `${version.components.length} of ${cluster.rank}`],
    ["Nodes up", `${cluster.nodes.filter((node) => node.up).length} of ${cluster.nodes.length}`],
  ]);
}

// The filters are kept in the page's address, so that Back and a copied link keep them too.
export function findingsPage(refresh) {
  const filters = new URLSearchParams(location.hash.split("?")[1]);
  if (!filters.has("hide") && localStorage.hide) filters.set("hide", localStorage.hide);
  const set = (name, value) => {
    filters.delete("offset");
    if (value) filters.set(name, value);
    else filters.delete(name);
    if (name === "hide") localStorage.hide = value;
    history.replaceState(null, "", `#/?${filters}`);
    refresh();
  };
  // What is still being typed is no filter yet.
  const field = (name, placeholder) => {
    const onchange = ({ target }) => set(name, target.value.split(/[\s,]+/).filter(Boolean).join(","));
    const value = filters.get(name) ?? "";
    return el("input", { name, value, placeholder, "aria-label": placeholder, spellcheck: "false", onchange });
  };
  const fault = el("p", { class: "fault", role: "alert", hidden: "" });
  const [top, tabs, list] = [el("div"), el("div", { class: "tabs" }), el("div")];
  const toolbar = el(
    "div",
    { class: "toolbar" },
    tabs,
    field("since", "New since version"),
    field("host", "Only host or network"),
    field("hide", "Hide hosts or networks, as 10.0.0.0/8"),
  );

  // A mistyped filter must not stop the list. It goes on with no filter, and says so.
  async function readFindings(version) {
    try {
      const reply = await readJson(version, "findings", { ...Object.fromEntries(filters), limit: PAGE });
      fault.hidden = true;
      return reply;
    } catch (error) {
      if (error.status !== 400) throw error;
      fault.textContent = `The list is not filtered: ${error.message}.`;
      fault.hidden = false;
      return readJson(version, "findings", { limit: PAGE });
    }
  }

  function pager(total, next) {
    const offset = Number(filters.get("offset"));
    const button = (text, to) => el("button", { onclick: () => set("offset", to) }, text);
    return el(
      "div",
      { class: "toolbar" },
      `${count(offset + 1)} to ${count(next ?? total)} of ${count(total)}`,
      offset > 0 && button("Previous", Math.max(offset - PAGE, 0)),
      next && button("Next", next),
    );
  }

  async function update(version, cluster) {
    const { findings, kinds, total, next } = await readFindings(version);
    show(top, summary(version, cluster));
    const tab = ([name, title]) => {
      const listed = name ? kinds[name] : Object.values(kinds).reduce((sum, it) => sum + it);
      const state = { "aria-pressed": name === (filters.get("kind") ?? ""), onclick: () => set("kind", name) };
      return el("button", state, title, el("span", { class: "faint" }, count(listed)));
    };
    show(tabs, Object.entries({ "": "All", ...KINDS }).map(tab));
    const none = cluster.bin_seconds
      ? "No scan or beacon matches."
      : "This tensor is not of flows.";
    show(
      list,
      findings.length ? findingsTable(findings, cluster) : empty(none),
      (total > PAGE || filters.has("offset")) && pager(total, next),
    );
  }

  const body = el("section", { class: "card" }, toolbar, fault, list);
  return { element: el("div", {}, top, body), update };
}
