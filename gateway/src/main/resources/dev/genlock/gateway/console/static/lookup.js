// Reads one entity as a model would, and explains its missing values. Keys stay out of the URL.

import { fetchJson, formatValue, postVectors } from "./api.js";
import { createBadge, createCode, createElement, formatTime } from "./elements.js";
import { createTable } from "./table.js";

const STATUS_STYLES = { PRESENT: "success", NULL: "muted", TRANSFORM_ERROR: "failure" };

/** A value is kept as typed, because spaces are part of a string key. A name alone is null. */
function parseKeys(text) {
  const keys = new Map();
  for (const line of text.split("\n").filter((line) => line.trim())) {
    const separator = line.indexOf("=");
    const name = (separator < 0 ? line : line.slice(0, separator)).trim();
    if (!/^\w+$/.test(name)) throw new Error(`expected KEY=VALUE, but found "${line}"`);
    if (keys.has(name)) throw new Error(`key ${name} is given twice; look up one entity at a time`);
    keys.set(name, separator < 0 ? null : line.slice(separator + 1));
  }
  return keys;
}

async function fetchActiveManifest(deployment) {
  let status;
  try {
    status = await fetchJson("status", { deployment });
  } catch (error) {
    throw error.status === 403 ? new Error("enter a manifest id, as this token cannot list them") : error;
  }
  const id = status.deployments[0].active_manifest;
  if (!id) throw new Error(`deployment ${deployment} has no active manifest; enter one`);
  return id;
}

async function readVector(deployment, manifestId, keys) {
  const manifest = manifestId || (await fetchActiveManifest(deployment));
  const entities = [Object.fromEntries(keys)];
  const reply = await postVectors({ deployment, manifest, entities, explain: true, diagnostic: true });
  const [vector] = reply.vectors;
  const description = [
    "Read ",
    createCode([...keys].map(([name, value]) => `${name}=${JSON.stringify(value)}`).join(" ")),
    ` of ${deployment} under manifest ${manifest} at epoch ${reply.epoch},`,
    ` ${new Date().toISOString().slice(0, 19).replace("T", " ")} UTC. This result is not refreshed.`,
  ];
  const rows = reply.features.map(({ alias, view, generation, name }, index) => ({
    name: `${alias ? `${alias}=` : ""}${view}@${generation}:${name}`,
    value: vector.values[index],
    status: vector.statuses[index],
    eventTime: vector.event_times[index],
    explanation: vector.explanations[index]?.message ?? "",
  }));
  return { description, rows };
}

export function createLookupPage(deploymentName) {
  const deployment = createElement("input", { value: deploymentName ?? "", required: true });
  const manifest = createElement("input", { placeholder: "The active one" });
  const keys = createElement("textarea", { placeholder: "restaurant_id=7", rows: 3 });
  const message = createElement("p", { className: "failure", role: "alert", hidden: true });
  const summary = createElement("p", {});
  const table = createTable(
    "Features",
    [
      ["Feature", (row) => row.name],
      ["Value", (row) => (row.value === null ? "" : createCode(formatValue(row.value))), "wrap"],
      ["Status", (row) => createBadge(STATUS_STYLES[row.status] ?? "warning", row.status)],
      ["Event time (UTC)", (row) => formatTime(row.eventTime)],
      ["Explanation", (row) => row.explanation, "wrap"],
    ],
    { getTerms: (row) => [row.name, row.status], pageSize: 100 },
  );
  table.element.hidden = true;
  const button = createElement("button", {}, "Look up");

  async function submitForm(event) {
    event.preventDefault();
    table.element.hidden = message.hidden = button.disabled = true;
    summary.replaceChildren();
    try {
      const result = await readVector(deployment.value.trim(), manifest.value.trim(), parseKeys(keys.value));
      summary.replaceChildren(...result.description);
      table.setRows(result.rows);
      table.element.hidden = false;
    } catch (error) {
      message.textContent = error.message;
      message.hidden = false;
    } finally {
      button.disabled = false;
    }
  }

  const form = createElement(
    "form",
    { className: "lookup", onsubmit: submitForm },
    createElement("label", {}, "Deployment", deployment),
    createElement("label", {}, "Manifest id", manifest),
    createElement("label", {}, "Keys and request fields, one KEY=VALUE on each line, or FIELD alone for null", keys),
    button,
  );
  return {
    elements: [
      createElement("h1", {}, "Look up an entity"),
      createElement("p", { className: "muted" }, "The token needs the reader role of the deployment."),
      form,
      message,
      summary,
      table.element,
    ],
    // Any valid token may list the nodes, so this asks for one without needing the monitor role.
    // The cluster's epoch is omitted, because the header would pass it off as that of the result.
    load: async () => ({ warnings: (await fetchJson("cluster")).warnings }),
  };
}
