// Signs in through the company's identity provider, which sends the tab back to `signed-in`.

import { ApiError, useToken } from "./api.js";

const RETURN = new URL("signed-in", location.href);
const TIMEOUT_MS = 60000;

async function call(path, fields) {
  const body = fields && JSON.stringify({ ...fields, redirect_uri: RETURN.href });
  const response = await fetch(path, { method: body ? "POST" : "GET", body, signal: AbortSignal.timeout(TIMEOUT_MS) });
  const reply = await response.json().catch(() => ({}));
  if (!response.ok) throw new ApiError(response.status, reply.error ?? response.statusText, reply.code);
  return reply;
}

export async function isOffered() {
  return (await call("sign-in").catch(() => ({}))).offered === true;
}

export async function startSignIn() {
  const { url, attempt } = await call("sign-in", {});
  sessionStorage.setItem("sign-in", JSON.stringify({ attempt, page: location.search + location.hash }));
  location.assign(url);
}

// It does nothing unless the provider has just sent the tab here. The code leaves the history at once.
export async function finishSignIn() {
  if (location.pathname !== RETURN.pathname) return;
  const given = new URLSearchParams(location.search);
  const { attempt, page = "" } = JSON.parse(sessionStorage.getItem("sign-in")) ?? {};
  sessionStorage.removeItem("sign-in");
  history.replaceState(null, "", `./${page}`);
  if (!attempt) throw new Error("this sign-in was not begun in this tab");
  if (given.has("error")) throw new Error(`the identity provider says ${given.get("error_description") ?? given.get("error")}`);
  useToken((await call("sign-in/finish", { attempt, state: given.get("state"), code: given.get("code") })).token);
}
