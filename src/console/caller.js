// Who is signed in, and so which controls they may use.

let caller = {};

export function setCaller(whoami) {
  caller = whoami ?? {};
}

export function boundSites() {
  return caller.sites ?? [];
}

// Such a token sees only its sites' findings and cells, and not the model, which is of all sites.
export function isBound() {
  return boundSites().length > 0;
}

// Why triage and the known-good list cannot be changed, or "".
export function objectionToChanges() {
  return ["analyst", "admin"].includes(caller.role) ? "" : "Only an analyst's token may change this.";
}
