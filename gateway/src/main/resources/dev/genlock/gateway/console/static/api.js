// Calls the gateway. The console changes nothing, and sends requests only to its own origin.

const TOKEN_KEY = "genlock-token";
const TIMEOUT_MILLIS = 35_000;
const HEALTH_TIMEOUT_MILLIS = 2000;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const saveToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);

const UNREACHABLE_MESSAGE = `the gateway at ${location.host} does not answer`;

const STRING_OR_NUMBER = /("(?:[^"\\]|\\.)*")|-?\d[\d.eE+-]*/g;

/** Parses each number as `{ digits }`, because an int64 value may not fit in a JavaScript number. */
const parseKeepingDigits = (text) =>
  JSON.parse(text.replace(STRING_OR_NUMBER, (token, string) => string ?? `{"digits":"${token}"}`));

/** Returns the JSON text of a value in the reply of `postVectors`. */
export function formatValue(value) {
  return Array.isArray(value)
    ? `[${value.map(formatValue).join(",")}]`
    : (value?.digits ?? JSON.stringify(value));
}

async function sendRequest(path, parameters, timeoutMillis, body) {
  const url = new URL(`../${path}`, document.baseURI);
  url.search = new URLSearchParams(parameters);
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (/[^ -~]/.test(token ?? "")) {
    throw Object.assign(new Error("the token has a character that no token has"), { status: 401 });
  }
  const headers = new Headers(token === null ? {} : { Authorization: `Bearer ${token}` });
  try {
    const signal = AbortSignal.timeout(timeoutMillis);
    const response = await fetch(url, { method: body ? "POST" : "GET", headers, body, signal });
    const text = await response.text();
    return { status: response.status, body: JSON.parse(text), text };
  } catch (cause) {
    throw new Error(UNREACHABLE_MESSAGE, { cause });
  }
}

function checkReply(reply) {
  const { status, body } = reply;
  if (status !== 200) {
    throw Object.assign(new Error(body.error.message), { status, code: body.error.code });
  }
  return reply;
}

/** Returns the reply of `/v1/path`, or throws an Error with the HTTP `status` if there is one. */
export async function fetchJson(path, parameters = {}) {
  return checkReply(await sendRequest(`v1/${path}`, parameters, TIMEOUT_MILLIS)).body;
}

/** Returns the whole status, with null for each count that a missing primary has left at 0. */
export async function fetchStatus() {
  const status = await fetchJson("status");
  if (status.warnings.some((warning) => warning.startsWith("no primary answered"))) {
    for (const item of [...status.sources, ...status.views].filter((i) => i.row_count === 0)) {
      item.row_count = item.byte_count = null;
    }
  }
  return status;
}

/** Like `fetchJson`, for a read of vectors. Only `formatValue` can print their values. */
export async function postVectors(request) {
  const reply = await sendRequest("v1/vectors", {}, TIMEOUT_MILLIS, JSON.stringify(request));
  return { ...checkReply(reply).body, vectors: parseKeepingDigits(reply.text).vectors };
}

/** Returns why a request gets no reply. The gateway answers `/health` without the registry. */
export async function diagnoseOutage() {
  try {
    const { status, body } = await sendRequest("health", {}, HEALTH_TIMEOUT_MILLIS);
    if (body.error?.code === "CLOCK_SKEW") return body.error.message;
    return status === 200
      ? "the registry has not answered yet; it is busy or has no leader, and reads continue"
      : "this gateway reaches no store node with a lease";
  } catch (error) {
    return error.message;
  }
}
