// The list of deployments, and the page of one.

import { fetchJson } from "./api.js";
import {
  abbreviateIds,
  computeSum,
  createBadge,
  createCode,
  createCountLink,
  createElement,
  createLines,
  createLink,
  createList,
  createText,
  formatTime,
} from "./elements.js";
import { formatStateTerm } from "./filter.js";
import { findUnreadableLabel, indexViews, listDeployments } from "./health.js";
import { createCallColumns, createStatusTable, listViewReads } from "./reads.js";
import { createTable } from "./table.js";
import { createHistoryTable } from "./timeline.js";

const LISTED_GENERATION_COUNT = 3;

const findActiveManifest = (deployment) => deployment.manifests.find((manifest) => manifest.active);
const createHealthBadge = ({ health }) => createBadge(health.style, health.label);

/** Links to each generation. Those that cannot be read are marked, and come first. */
function createGenerationList(generations, getView, limit) {
  const items = generations.map((name) => ({ name, label: findUnreadableLabel(getView(name)) }));
  const createItem = ({ name, label }) =>
    createText("", [createLink("views", name), label && " ", label && createBadge("failure", label)]);
  return createList(
    items.sort((a, b) => Boolean(b.label) - Boolean(a.label)),
    createItem,
    limit,
  );
}

function getRollbackState(deployment) {
  if (deployment.can_roll_back) return ["success", "eligible"];
  return deployment.rollback_manifest ? ["warning", "refused"] : ["muted", "no target"];
}

export const countProcesses = (manifests) => computeSum(manifests, (m) => m.process_count);

/** Returns the columns that describe an admitted manifest. */
export function createUsageColumns() {
  return [
    ["Manifest", (manifest) => createCode(manifest.id)],
    [
      "State",
      ({ active }) =>
        active ? createBadge("success", "active") : createBadge("muted", "admitted"),
    ],
    ["Processes", (manifest) => manifest.process_count, "number"],
    ["Last read (UTC)", (manifest) => formatTime(manifest.last_read)],
  ];
}

function createListPage(filter) {
  let getView;
  const getTerms = (deployment) => [
    deployment.name,
    formatStateTerm(deployment.health.label),
    formatStateTerm(getRollbackState(deployment)[1]),
    ...deployment.manifests.flatMap((manifest) => [manifest.id, ...manifest.generations]),
  ];
  const createDetailLink = (count, { name }) => createCountLink(count, `deployments/${name}`);
  const table = createTable(
    "Deployments",
    [
      ["Deployment", (deployment) => createLink("deployments", deployment.name), "wrap"],
      ["State", createHealthBadge],
      [
        "Active manifest",
        (deployment) => createCode(abbreviateIds(deployment.active_manifest ?? "")),
      ],
      [
        "Generations",
        (deployment) =>
          createGenerationList(
            findActiveManifest(deployment)?.generations ?? [],
            getView,
            LISTED_GENERATION_COUNT,
          ),
        "wrap",
      ],
      ["Manifests", (d) => createDetailLink(d.manifests.length, d), "number"],
      ["Readers", (d) => createDetailLink(countProcesses(d.manifests), d), "number"],
      createCallColumns().failures,
      createCallColumns().p99,
      createCallColumns().missing,
      ["Rollback", (deployment) => createBadge(...getRollbackState(deployment))],
    ],
    { getTerms, filter },
  );
  return {
    elements: [table.element],
    async load() {
      const status = await fetchJson("status");
      getView = indexViews(status);
      table.setRows(listDeployments(status));
      return status;
    },
  };
}

function createDetailPage(name) {
  let getView;
  const health = createTable("Health", [
    ["State", createHealthBadge],
    ["Reasons", (deployment) => createLines(deployment.health.reasons), "wrap"],
  ]);
  const manifests = createTable("Admitted manifests", [
    ...createUsageColumns(),
    ["Generations", (manifest) => createGenerationList(manifest.generations, getView), "wrap"],
  ]);
  const rollback = createTable("Rollback", [
    ["State", (deployment) => createBadge(...getRollbackState(deployment))],
    [
      "Target manifest",
      ({ rollback_manifest: id }) => (id ? createCode(id) : createText("muted", "none")),
    ],
    ["Target generations", (d) => createGenerationList(d.rollback_generations, getView), "wrap"],
    [
      "Reasons",
      (deployment) => createLines(deployment.rollback_refusals.map((r) => r.message)),
      "wrap",
    ],
  ]);
  const history = createHistoryTable({ pageSize: 10 });
  const { calls, failures, p50, p99 } = createCallColumns();
  const reads = createTable("Reads in the last minute", [calls, failures, p50, p99]);
  const statuses = createStatusTable({ showsDeployment: false });
  const lookupLink = createElement("a", { href: `#/lookup/${name}` }, "Look up an entity");
  const tables = [health, reads, statuses, manifests, rollback, history];
  return {
    elements: [createElement("h1", {}, name), createElement("p", {}, lookupLink), ...tables.map((table) => table.element)],
    async load() {
      const [status] = await Promise.all([fetchJson("status"), history.load("deployments", name)]);
      const deployments = listDeployments(status).filter((d) => d.name === name);
      getView = indexViews(status);
      health.setRows(deployments);
      reads.setRows(deployments.filter((deployment) => deployment.reads));
      statuses.setRows(listViewReads(deployments));
      manifests.setRows(deployments[0]?.manifests ?? []);
      rollback.setRows(deployments);
      if (deployments.length === 0) throw new Error(`deployment ${name} does not exist`);
      return status;
    },
  };
}

export function createDeploymentsPage(name, filter) {
  return name ? createDetailPage(name) : createListPage(filter);
}
