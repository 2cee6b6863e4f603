// The list of deployments, and the page of one.

import { fetchJson } from "./api.js";
import {
  abbreviateIds,
  computeSum,
  createBadge,
  createCode,
  createElement,
  createLines,
  createLink,
  createList,
  createText,
  formatTime,
} from "./elements.js";
import { createTable } from "./table.js";
import { createHistoryTable } from "./timeline.js";

const LISTED_GENERATION_COUNT = 3;

const createViewLink = (generation) => createLink("views", generation);
const findActiveManifest = (deployment) => deployment.manifests.find((manifest) => manifest.active);

function getRollbackState(deployment) {
  if (deployment.can_roll_back) return ["success", "eligible"];
  return deployment.rollback_manifest ? ["warning", "refused"] : ["muted", "no target"];
}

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
  const getSearchText = (deployment) =>
    [
      deployment.name,
      getRollbackState(deployment)[1],
      ...deployment.manifests.flatMap((manifest) => [manifest.id, ...manifest.generations]),
    ].join(" ");
  const table = createTable(
    "Deployments",
    [
      ["Deployment", (deployment) => createLink("deployments", deployment.name)],
      [
        "Active manifest",
        (deployment) => createCode(abbreviateIds(deployment.active_manifest ?? "")),
      ],
      [
        "Generations",
        (deployment) =>
          createList(
            findActiveManifest(deployment)?.generations ?? [],
            createViewLink,
            LISTED_GENERATION_COUNT,
          ),
      ],
      ["Manifests", (deployment) => deployment.manifests.length, "number"],
      [
        "Readers",
        (deployment) => computeSum(deployment.manifests, (m) => m.process_count),
        "number",
      ],
      ["Rollback", (deployment) => createBadge(...getRollbackState(deployment))],
    ],
    { getSearchText, filter },
  );
  return {
    elements: [table.element],
    async load() {
      const status = await fetchJson("status");
      table.setRows(status.deployments);
      return status;
    },
  };
}

function createDetailPage(name) {
  const manifests = createTable("Admitted manifests", [
    ...createUsageColumns(),
    ["Generations", (manifest) => createList(manifest.generations, createViewLink)],
  ]);
  const rollback = createTable("Rollback", [
    ["State", (deployment) => createBadge(...getRollbackState(deployment))],
    [
      "Target manifest",
      ({ rollback_manifest: id }) => (id ? createCode(id) : createText("muted", "none")),
    ],
    [
      "Reasons",
      (deployment) => createLines(deployment.rollback_refusals.map((r) => r.message)),
      "wrap",
    ],
  ]);
  const history = createHistoryTable({ pageSize: 10 });
  return {
    elements: [createElement("h1", {}, name), manifests.element, rollback.element, history.element],
    async load() {
      await history.load(name);
      const status = await fetchJson("status", { deployment: name });
      manifests.setRows(status.deployments[0].manifests);
      rollback.setRows(status.deployments);
      return status;
    },
  };
}

export function createDeploymentsPage(name, filter) {
  return name ? createDetailPage(name) : createListPage(filter);
}
