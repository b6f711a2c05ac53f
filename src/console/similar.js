// The card of a host's page that lists the sources which behave like it.

import { getSlowly } from "./api.js";
import { card, el, empty, table } from "./dom.js";
import { label } from "./format.js";
import { meter } from "./plots.js";
import { queryLink } from "./query.js";
import { readingCard } from "./reading.js";

const TITLE = "Sources that behave like it";

// It reads the whole window several times, so it waits to be asked.
export function similarCard(refresh, host) {
  const target = ({ dst, port }) => el("span", {}, label("dst", dst), port !== null && [" port ", label("port", port)]);
  const row = (it) => [
    label("src", it.label),
    el("span", { class: "score" }, meter(it.score), it.score.toFixed(2)),
    el("span", { class: "labels" }, it.shared.map(target)),
    queryLink("Compare", { src: [host, it.label], dst: it.shared.map((one) => one.dst), group_by: ["dst", "port", "src"] }),
  ];
  const draw = ({ similar }) => ({
    body: similar.length ? table(["Source", "Score", "Both call", ">"], similar.map(row)) : empty("No other source calls what it calls."),
  });
  const reading = readingCard(TITLE, refresh, (version) => getSlowly(version, `hosts/${encodeURIComponent(host)}/similar`), draw);
  const onclick = () => {
    element.replaceChildren(reading.element);
    refresh();
  };
  const element = el("div", { class: "similar", hidden: "" }, card(TITLE, el("button", { onclick }, "Find them")));

  function update(version, cluster) {
    element.hidden = false;
    if (reading.element.isConnected) reading.update(version, cluster);
  }

  return { element, update };
}
