// Asks what the cluster knows of the hosts that are on the page, and shows that wherever they are.

import { send } from "./api.js";
import { figures } from "./dom.js";
import { hostParts, knownHosts } from "./format.js";

const HOSTS_AT_ONCE = 500;
const FRESH_MS = 10000;
const MOST_KNOWN = 50000;
const main = document.querySelector("main");

const askedAt = new Map();
let isAsking = false;

async function describe(hosts) {
  return (await send("POST", "hosts", { hosts }, { allow_stale: true })).hosts;
}

const linksOfPage = () => [...main.querySelectorAll("a[data-host]")];

async function nameHosts() {
  if (isAsking || document.hidden) return;
  if (askedAt.size > MOST_KNOWN) forgetHosts();
  const isDue = (host) => !(askedAt.get(host) > performance.now() - FRESH_MS);
  const hosts = [...new Set(linksOfPage().map((it) => it.dataset.host))].filter(isDue).slice(0, HOSTS_AT_ONCE);
  if (!hosts.length) return;
  isAsking = true;
  for (const host of hosts) askedAt.set(host, performance.now());
  // The page is of use without names, and reports a node's trouble by itself.
  const documents = await describe(hosts).catch(() => []);
  isAsking = false;
  const changed = new Set();
  documents.forEach((it, i) => {
    if (JSON.stringify(knownHosts.get(hosts[i])) !== JSON.stringify(it)) changed.add(hosts[i]);
    knownHosts.set(hosts[i], it);
  });
  for (const link of linksOfPage().filter((it) => changed.has(it.dataset.host))) {
    while (link.lastElementChild) link.lastElementChild.remove();
    link.append(...hostParts(link.dataset.host));
  }
  nameHosts();
}

export function forgetHosts() {
  askedAt.clear();
  knownHosts.clear();
}

// All that is known of one host, or null.
export async function hostFigures(host) {
  const [it] = await describe([host]).catch(() => []);
  if (!it) return null;
  const network = [it.asn && `AS${it.asn}`, it.organisation].filter(Boolean).join(" ");
  const pairs = [["Name", it.name], ["Site", it.site], ["Tags", it.tags.join(", ")], ["Network", network], ["Country", it.country]];
  const known = pairs.filter(([, text]) => text);
  return known.length ? figures(known) : null;
}

new MutationObserver(nameHosts).observe(main, { childList: true, subtree: true, attributeFilter: ["data-host"] });
setInterval(nameHosts, FRESH_MS / 5);
