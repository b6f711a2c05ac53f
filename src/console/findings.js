import { readJson } from "./api.js";
import { isBound } from "./caller.js";
import { caveat, choice, el, empty, figures, scrollToTopOf, show, showRows, table } from "./dom.js";
import { DIRECTIONS, KINDS, STATUSES, badge, count, labels, time } from "./format.js";
import { knownGoodLink } from "./known_good.js";
import { activityStrip, meter, timeAxis } from "./plots.js";

export const PAGE = 100;

// Hidden hosts may leave a distributed scan with no known targets, and other sites' are left out.
function targets(finding, mode, most) {
  return finding[mode].length ? labels(mode, finding[mode], most) : el("span", { class: "faint" }, finding.shared ? "Left out" : "Unknown");
}

export function findingsTable(findings, cluster, linked = true) {
  const axis = timeAxis(
    findings.flatMap((it) => it.hours),
    cluster.bin_seconds,
  );
  const row = (it) => [
    [badge(it.kind), it.looks_like && el("span", { class: "faint likeness" }, `Looks like a ${it.looks_like}`)],
    el("span", { class: "score" }, meter(it.score, it.kind), it.score.toFixed(2)),
    targets(it, "src", 1),
    targets(it, "dst", 1),
    targets(it, "port", 2),
    el("span", { class: "reason" }, it.reason, it.seen_before && el("span", { class: "faint" }, `Seen before, ${time(it.seen_before)}`)),
    activityStrip(it.hours, axis, it.kind),
    el("span", { class: "time" }, time(it.first_seen)),
    el("span", { class: "case" }, STATUSES[it.status], it.owner && el("span", { class: "faint" }, it.owner)),
    linked && el("a", { href: `#/findings/${it.id}` }, "Details"),
  ];
  const titles = ["Kind", "Score", "Source", "Destination", "Port", "Reason", "Active"];
  const ids = findings.map((it) => `finding ${it.id}`);
  const whole = table([...titles, "First seen (UTC)", "Triage", ">"], findings.map(row), ids);
  whole.classList.add("findings");
  return whole;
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

function unlisted(reply) {
  const total = Object.values(reply.unlisted ?? {}).reduce((sum, it) => sum + it, 0);
  return total > 0 ? `it lacks ${count(total)} weaker findings` : "weaker findings may be missing";
}

// Release 0.5.0 kept hidden hosts in the browser, so those are offered for the shared list too.
function sharingOffer(previewed, refresh) {
  const host = previewed ?? localStorage.hide;
  const onclick = () => {
    localStorage.removeItem("hide");
    refresh();
  };
  const text = previewed ? `Only this view leaves out ${host}. ` : `This browser used to hide ${host}. `;
  const forget = !previewed && [" ", el("button", { onclick }, "Forget them")];
  return el("div", {}, host && caveat([text, knownGoodLink("Hide for all analysts", { host }), forget]));
}

// The filters are kept in the page's address, so that Back and a copied link keep them too.
export function findingsPage(refresh) {
  const filters = new URLSearchParams(location.hash.split("?")[1]);
  const set = (name, value) => {
    filters.delete("offset");
    if (value) filters.set(name, value);
    else filters.delete(name);
    history.replaceState(history.state, "", `#/?${filters}`);
    refresh();
  };
  // What is still being typed is no filter yet.
  const field = (name, placeholder) => {
    const onchange = ({ target }) => set(name, target.value.split(/[\s,]+/).filter(Boolean).join(","));
    const value = filters.get(name) ?? "";
    return el("input", { name, value, placeholder, "aria-label": placeholder, spellcheck: "false", onchange });
  };
  const statuses = { "": "Any status", "new,investigating,confirmed": "No false alarms", ...STATUSES };
  const choose = ({ target }) => set(target.name, target.value.trim());
  const menu = (name, title, choices) => choice({ name, "aria-label": title, onchange: choose }, choices, filters.get(name));
  const owner = field("owner", "Only owner");
  owner.onchange = choose;
  const fault = el("p", { class: "fault", role: "alert", hidden: "" });
  const [top, tabs, list] = [el("div"), el("div", { class: "tabs" }), el("div")];
  const toolbar = el(
    "div",
    { class: "toolbar" },
    tabs,
    menu("status", "Status", statuses),
    menu("direction", "Direction", DIRECTIONS),
    field("site", "Only sites"),
    field("tag", "Only tags"),
    field("min_score", "Least score"),
    owner,
    field("since", "New since version"),
    field("host", "Only hosts"),
    field("port", "Only port"),
    field("hide", "Preview without hosts"),
  );

  // A mistyped filter must not stop the list. It goes on with the other filters, and says so.
  async function readFindings(version) {
    const faults = [];
    const attempt = (query) =>
      readJson(version, "findings", query).catch((error) => {
        if (error.status !== 400 && !(error.status === 403 && isBound())) throw error;
        return { error: error.message };
      });
    let reply = await attempt({ ...Object.fromEntries(filters), limit: PAGE });
    const sound = new URLSearchParams(filters);
    if (reply.error) {
      for (const [name, value] of filters) {
        const { error } = await attempt({ limit: 1, [name]: value });
        if (!error) continue;
        sound.delete(name);
        faults.push(`The filter "${name}" is not used: ${error}.`);
      }
      reply = await readJson(version, "findings", { ...Object.fromEntries(sound), limit: PAGE });
    }
    fault.textContent = faults.join(" ");
    fault.hidden = !faults.length;
    return { ...reply, offset: Number(sound.get("offset")) };
  }

  function pager({ offset, total, next }) {
    const turnTo = (to) => {
      set("offset", to);
      scrollToTopOf(body);
    };
    const button = (text, to) => el("button", { onclick: () => turnTo(to) }, text);
    return el(
      "div",
      { class: "toolbar" },
      offset < total ? `${count(offset + 1)} to ${count(next ?? total)} of ${count(total)}` : `${count(total)} in all`,
      offset > 0 && button("Previous", Math.max(Math.min(offset, total) - PAGE, 0)),
      next && button("Next", next),
    );
  }

  async function update(version, cluster) {
    const reply = await readFindings(version);
    const { findings, kinds, total, batches, surveyed_batches: surveyed } = reply;
    show(top, summary(version, cluster));
    const tab = ([name, title]) => {
      const listed = name ? (kinds[name] ?? 0) : Object.values(kinds).reduce((sum, it) => sum + it);
      const state = { "aria-pressed": name === (filters.get("kind") ?? ""), onclick: () => set("kind", name) };
      return el("button", state, title, el("span", { class: "faint" }, count(listed)));
    };
    show(tabs, Object.entries({ "": "All", ...KINDS }).map(tab));
    let none = total > 0 ? "This page is past the end of the list." : "No scan or beacon matches.";
    if (surveyed === 0 && batches > 0) none = "No full survey has been made yet.";
    if (!cluster.bin_seconds) none = "This tensor is not of flows.";
    showRows(
      list,
      sharingOffer(filters.get("hide"), refresh),
      findings.length ? findingsTable(findings, cluster) : empty(none),
      (total > PAGE || reply.offset > 0) && pager(reply),
      reply.warning && caveat(`Note that ${reply.warning}.`),
      reply.is_full && caveat(`The list is full, so ${unlisted(reply)}.`),
      surveyed < batches && empty(`Full surveys have counted ${count(surveyed)} of ${count(batches)} batches.`),
    );
  }

  const body = el("section", { class: "card" }, toolbar, fault, list);
  return { element: el("div", {}, top, body), update, showsTriage: true };
}
