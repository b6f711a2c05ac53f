// Chooses the known-good entry that hides one finding, and as few others as it can.

import { getJson, readAllFindings, send } from "./api.js";
import { isBound } from "./caller.js";
import { count } from "./format.js";

// This keeps a request within the limit of a header.
const HOSTS_AT_ONCE = 200;
const ALL_LABELS = 1024;

// An entry names a beacon by its servers, and a scan by its sources.
async function entryFor({ kind, src, dst, port, counts }) {
  const ports = counts.ports === 1 && { port };
  const [host, peers, total] = kind === "beacon" ? [dst, src, counts.sources] : [src, dst, counts.destinations];
  // A bound token's entry needs one end in its sites, and is told of no other site.
  const described = isBound() && total !== 1 ? (await send("POST", "hosts", { hosts: peers.slice(0, HOSTS_AT_ONCE) })).hosts : [];
  const site = described.find((it) => it.site)?.site;
  const peer = total === 1 ? peers : site && [`::/0@${site}`];
  return { host, ...(peer && { peer }), ...ports };
}

// The hosts of a finding whose entries, with this peer and port, would excuse some of its flows.
function hostsAtStake({ kind, src, dst, port, counts }, entry) {
  const mayHave = (listed, total, wanted) => !wanted || `${wanted[0]}`.includes("/") || listed.length < total || listed.includes(wanted[0]);
  if (!mayHave(port, counts.ports, entry.port)) return [];
  return [
    ...(mayHave(dst, counts.destinations, entry.peer) ? src : []),
    ...(kind === "beacon" && mayHave(src, counts.sources, entry.peer) ? dst : []),
  ];
}

// Gives the fields of the `entry`, and `notes` on what else it would do or leave undone.
export async function planToHide(version, id) {
  const finding = await getJson(version, `findings/${encodeURIComponent(id)}`);
  const entry = await entryFor(finding);
  const [all, shared, others] = [new Set(entry.host), new Set(), new Set()];
  for (let first = 0; first < all.size; first += HOSTS_AT_ONCE) {
    const host = entry.host.slice(first, first + HOSTS_AT_ONCE);
    for (const other of await readAllFindings(version, { host, top: ALL_LABELS })) {
      const atStake = other.id === finding.id ? [] : hostsAtStake(other, entry).filter((it) => all.has(it));
      for (const it of atStake) shared.add(it);
      if (atStake.length) others.add(other.id);
    }
  }
  const own = entry.host.filter((it) => !shared.has(it));
  const inAll = finding.counts[finding.kind === "beacon" ? "destinations" : "sources"];
  const rest = `${count(others.size)} other finding${others.size === 1 ? "" : "s"}`;
  const notes = [
    others.size > 0 && own.length > 0 && `This leaves out ${count(shared.size)} of its hosts, so as not to hide ${rest}.`,
    own.length === 0 && `This also hides flows of ${rest}. To dismiss only this one, set its status to a false alarm.`,
    all.size < inAll && `The finding lists only ${count(all.size)} of its ${count(inAll)} hosts, so it may stay. Triage can dismiss it.`,
  ];
  return { entry: { ...entry, host: own.length ? own : entry.host }, notes: notes.filter(Boolean) };
}
