// Calls the gateway. The console sends only GET requests, and only to its own origin.

const TOKEN_KEY = "genlock-token";
const TIMEOUT_MILLIS = 35_000;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const saveToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Returns the reply of `/v1/path`, or throws an Error with the HTTP `status` if there is one. */
export async function fetchJson(path, parameters = {}) {
  const url = new URL(`../v1/${path}`, document.baseURI);
  url.search = new URLSearchParams(parameters);
  const response = await fetch(url, {
    headers: hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.error.message), { status: response.status });
  }
  return body;
}
