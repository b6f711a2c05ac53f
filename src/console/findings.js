import { readJson } from "./api.js";
import { el, empty, figures, table } from "./dom.js";
import { KINDS, badge, count, labels, time } from "./format.js";
import { activityStrip, meter, timeAxis } from "./plots.js";

function findingLink({ kind, src, dst, port }) {
  return el("a", { href: `#/findings/${[kind, src[0], dst[0], port[0]].join("/")}` }, "Details");
}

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
    linked && findingLink(it),
  ];
  const titles = ["Kind", "Score", "Source", "Destination", "Port", "Reason", "Active"];
  return table([...titles, "First seen (UTC)", ">"], findings.map(row));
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

export function findingsPage(refresh) {
  let kind = "";
  const field = (name, placeholder, onchange) =>
    el("input", { name, placeholder, "aria-label": placeholder, spellcheck: "false", onchange });
  // What is still being typed is no filter yet.
  let query;
  const apply = () => {
    localStorage.setItem("hide", hide.value);
    query = { hide: hide.value.split(/[\s,]+/).join(",") };
    if (since.value.trim()) query.since = since.value.trim();
    refresh();
  };
  const since = field("since", "New since version", apply);
  const hide = field("hide", "Hide hosts or networks, as 10.0.0.0/8", apply);
  hide.value = localStorage.getItem("hide") ?? "";
  apply();
  const fault = el("p", { class: "fault", role: "alert", hidden: "" });
  const [top, tabs, list] = [el("div"), el("div", { class: "tabs" }), el("div")];
  const toolbar = el("div", { class: "toolbar" }, tabs, since, hide);

  // A mistyped filter must not stop the list. It goes on with no filter, and says so.
  async function readFindings(version) {
    try {
      const reply = await readJson(version, "findings", query);
      fault.hidden = true;
      return reply;
    } catch (error) {
      if (error.status !== 400) throw error;
      fault.textContent = `The list is not filtered: ${error.message}.`;
      fault.hidden = false;
      return readJson(version, "findings");
    }
  }

  async function update(version, cluster) {
    const { findings } = await readFindings(version);
    top.replaceChildren(summary(version, cluster));
    const ofKind = (wanted) => findings.filter((it) => !wanted || it.kind === wanted);
    const tab = ([name, title]) => {
      const onclick = () => {
        kind = name;
        refresh();
      };
      const total = el("span", { class: "faint" }, ofKind(name).length);
      return el("button", { "aria-pressed": name === kind, onclick }, title, total);
    };
    tabs.replaceChildren(...Object.entries({ "": "All", ...KINDS }).map(tab));
    const none = cluster.bin_seconds
      ? "No scan or beacon matches."
      : "This tensor is not of flows.";
    list.replaceChildren(ofKind(kind).length ? findingsTable(ofKind(kind), cluster) : empty(none));
  }

  const body = el("section", { class: "card" }, toolbar, fault, list);
  return { element: el("div", {}, top, body), update };
}
