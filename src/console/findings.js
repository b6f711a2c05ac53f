import { readJson } from "./api.js";
import { el, empty, figures, table } from "./dom.js";
import { KINDS, badge, componentLink, count, labels, time } from "./format.js";
import { activityStrip, meter, timeAxis } from "./plots.js";

export function findingsTable(findings, cluster) {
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
    componentLink(it.component),
  ];
  const titles = ["Kind", "Score", "Source", "Destination", "Port", "Reason", "Active"];
  return table([...titles, "First seen (UTC)", ">Component"], findings.map(row));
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
  const since = field("since", "New since version", refresh);
  const hide = field("hide", "Hide hosts or networks, as 10.0.0.0/8", () => {
    localStorage.setItem("hide", hide.value);
    refresh();
  });
  hide.value = localStorage.getItem("hide") ?? "";
  const [top, tabs, list] = [el("div"), el("div", { class: "tabs" }), el("div")];
  const toolbar = el("div", { class: "toolbar" }, tabs, since, hide);

  async function update(version, cluster) {
    top.replaceChildren(summary(version, cluster));
    const query = { hide: hide.value.split(/[\s,]+/).join(",") };
    if (since.value.trim()) query.since = since.value.trim();
    const { findings } = await readJson(version, "findings", query);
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

  return { element: el("div", {}, top, el("section", { class: "card" }, toolbar, list)), update };
}
