// Calls to the node that served this page. A token lasts as long as the tab.

import { startStopwatch } from "./staleness.js";
import { chosenTrial, noteTrial } from "./trial.js";

const TIMEOUT_MS = 15000;
const QUERY_TIMEOUT_MS = 60000;

export class ApiError extends Error {
  constructor(status, cause, code) {
    super(cause);
    this.status = status;
    this.code = code;
  }
}

export function useToken(token) {
  sessionStorage.setItem("token", token.trim().replace(/[^\x21-\x7e]/g, "?"));
}

export function hasToken() {
  return sessionStorage.getItem("token") !== null;
}

// Drafts are for their writer alone, who may come back with a new token.
export function keepDraftsOf(name) {
  if (sessionStorage.getItem("writer") === `${name}`) return;
  for (const key of Object.keys(sessionStorage)) if (key !== "token") sessionStorage.removeItem(key);
  sessionStorage.setItem("writer", name);
}

// It also forgets that person's drafts.
export function forgetToken() {
  sessionStorage.clear();
}

async function get(path, query = {}, options = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    headers: {
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(chosenTrial() && { "Tidecp-Cluster": chosenTrial() }),
    },
    signal: AbortSignal.timeout(TIMEOUT_MS),
    ...options,
  });
  noteTrial(response);
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  throw new ApiError(response.status, body.error ?? response.statusText, body.code);
}

// A generic tensor's labels have 64 bits, and a number holds 53. So long ones become strings.
async function jsonOf(response) {
  return JSON.parse((await response.text()).replace(/("(?:label|mode\d+)": )(\d{16,})/g, '$1"$2"'));
}

// Reads what the node has now, which is no older than the page's version.
export async function getJson(version, path, query = {}) {
  return jsonOf(await get(path, { ...query, allow_stale: true, min_version: version.version }));
}

// The same for cells. Their `age` is for noteOnCells().
export async function getCells(version, path, query = {}, options = {}) {
  const stopwatch = startStopwatch();
  const response = await get(path, { ...query, allow_stale: true, min_version: version.version }, options);
  const reply = await jsonOf(response);
  const seconds = Number(response.headers.get("Tidecp-Staleness-Seconds") ?? Infinity);
  return { ...reply, age: { version: reply.version, seconds, stopwatch } };
}

// The same for what may read all cells.
export function getSlowly(version, path, options = {}) {
  return getCells(version, path, {}, { ...options, signal: AbortSignal.timeout(QUERY_TIMEOUT_MS) });
}

export function postCells(version, path, body) {
  return getSlowly(version, path, { method: "POST", body: JSON.stringify(body) });
}

// Sends a JSON body.
export async function send(method, path, body, query = {}) {
  return jsonOf(await get(path, query, { method, body: JSON.stringify(body) }));
}

export async function getCaller() {
  return (await get("whoami")).json();
}

export async function getKnownGood() {
  return (await get("known-good")).json();
}

export async function getSensors() {
  return (await get("sensors", { allow_stale: true })).json();
}

export async function getCluster() {
  return (await get("cluster")).json();
}

// Null before the first version. A node that is cut off serves what it has, and says so.
export async function getLatest(allowStale = false) {
  try {
    return await (await get("versions/latest", { allow_stale: allowStale, covers: false })).json();
  } catch (error) {
    if (error.status === 404) return null;
    if (!allowStale && (error.status === 503 || error.name === "TimeoutError")) return getLatest(true);
    throw error;
  }
}

// Reads part of one version, so that a page never mixes two.
export function read(version, path, query = {}) {
  return get(`versions/${version.version}/${path}`, { ...query, allow_stale: true });
}

export async function readJson(version, path, query) {
  return jsonOf(await read(version, path, query));
}

// The time factor's rows, oldest first. Each has its `values` by component.
export async function readHours(version) {
  const text = await (await read(version, "factors/hour")).text();
  const [[, ...ids], ...rows] = text
    .trim()
    .split("\n")
    .map((line) => line.split(",").map(Number));
  return rows.map(([hour, ...row]) => ({ hour, values: Object.fromEntries(ids.map((id, i) => [id, row[i]])) }));
}

// All pages of a version's findings.
export async function readAllFindings(version, query) {
  const all = [];
  for (let place = {}; place; ) {
    const { findings, after } = await readJson(version, "findings", { ...query, ...place });
    all.push(...findings);
    place = after && { after };
  }
  return all;
}
