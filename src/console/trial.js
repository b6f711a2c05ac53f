// A trial shows its data only once the reader has chosen it, and always under a banner.

const banner = document.querySelector("#trial");
const button = banner.querySelector("button");

// The id that this tab's requests name, or null.
export function chosenTrial() {
  return sessionStorage.getItem("trial");
}

// For each reply of the node.
export function noteTrial(response) {
  const id = response.headers.get("Tidecp-Trial");
  if (!id && !response.ok && response.status !== 421) return;
  // The trial was promoted, or the URL leads elsewhere now.
  if (!id || response.status === 421) sessionStorage.removeItem("trial");
  banner.hidden = !id;
  button.hidden = chosenTrial() !== null;
  button.onclick = () => {
    sessionStorage.setItem("trial", id);
    location.reload();
  };
}
