// Calls the gateway. The console sends only GET requests, and only to its own origin.

const TOKEN_KEY = "genlock-token";
const TIMEOUT_MILLIS = 35_000;
const HEALTH_TIMEOUT_MILLIS = 2000;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const saveToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);

const UNREACHABLE_MESSAGE = `the gateway at ${location.host} does not answer`;

async function sendRequest(path, parameters, timeoutMillis) {
  const url = new URL(`../${path}`, document.baseURI);
  url.search = new URLSearchParams(parameters);
  const headers = new Headers(
    hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {},
  );
  try {
    const response = await fetch(url, { headers, signal: AbortSignal.timeout(timeoutMillis) });
    return { status: response.status, body: await response.json() };
  } catch (cause) {
    throw new Error(UNREACHABLE_MESSAGE, { cause });
  }
}

/** Returns the reply of `/v1/path`, or throws an Error with the HTTP `status` if there is one. */
export async function fetchJson(path, parameters = {}) {
  const { status, body } = await sendRequest(`v1/${path}`, parameters, TIMEOUT_MILLIS);
  if (status !== 200) {
    throw Object.assign(new Error(body.error.message), { status, code: body.error.code });
  }
  return body;
}

/** Returns why a request gets no reply. The gateway answers `/health` without the registry. */
export async function diagnoseOutage() {
  try {
    const { status } = await sendRequest("health", {}, HEALTH_TIMEOUT_MILLIS);
    return status === 200
      ? "the registry has not answered yet; it is busy or has no leader"
      : "the registry has lost its majority, or this gateway reaches no store node with a lease";
  } catch (error) {
    return error.message;
  }
}
