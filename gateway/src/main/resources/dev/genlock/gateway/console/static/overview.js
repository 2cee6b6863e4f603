// The health of shards and nodes, and the gateway's latency.

import { fetchJson } from "./api.js";
import { createLatencyChart } from "./chart.js";
import {
  computeSum,
  createBadge,
  createCode,
  createCountLink,
  createElement,
  createLink,
  createNote,
  createProgress,
  createSection,
  createText,
  formatBytes,
  formatCount,
} from "./elements.js";
import { formatStateTerm } from "./filter.js";
import { listDeployments } from "./health.js";
import { patchChildren } from "./patch.js";
import { createCallColumns } from "./reads.js";
import { createTable } from "./table.js";

/** A problem is `[count, label, style, link]`, and is shown if its count is positive. */
function createCard(title, count, problems, healthyText, path) {
  const lines = problems
    .filter(([problemCount]) => problemCount > 0)
    .map(([problemCount, label, className, href]) => {
      const text = `${formatCount(problemCount)} ${label}`;
      return createElement(
        "div",
        {},
        createElement(href ? "a" : "span", { className, href }, text),
      );
    });
  return createElement(
    "div",
    { className: "card" },
    createText("muted", title),
    createElement("strong", {}, path ? createCountLink(count, path) : formatCount(count)),
    lines.length > 0 ? lines : createText("success", count > 0 ? healthyText : ""),
  );
}

function createClusterCards({ store_nodes: nodes, registry_nodes: voters, shards }) {
  const failedCount = nodes.filter((node) => !node.live).length;
  const nodeProblems = [[failedCount, "failed", "failure", "#/overview?state:failed"]];
  const voterProblems = [
    [voters.filter((voter) => voter.reachable === false).length, "unreachable", "failure"],
    [voters.filter((voter) => voter.reachable == null).length, "unknown", "muted"],
  ];
  const shardProblems = [
    [shards.unavailable_count, "unavailable", "failure"],
    [shards.under_replicated_count, "under-replicated", "warning"],
    [shards.moving_count, "moving", "accent"],
  ];
  return [
    createCard("Registry voters", voters.length, voterProblems, "all reachable"),
    createCard("Store nodes", nodes.length, nodeProblems, "all live"),
    createCard("Shards", shards.shard_count, shardProblems, "fully replicated"),
  ];
}

function createCatalogCards(status) {
  const { views, sources } = status;
  const deployments = listDeployments(status);
  const countState = (state) => views.filter((view) => view.state === state).length;
  const countSources = (predicate) => sources.filter(predicate).length;
  const viewProblems = [
    [countState("BACKFILLING"), "backfilling", "accent", "#/views?state:backfilling"],
    [countState("LAPSED"), "lapsed", "muted", "#/views?state:lapsed"],
  ];
  const sourceProblems = [
    [countSources((s) => s.lagging), "lagging", "failure", "#/sources?state:lagging"],
    [countSources((s) => s.gaps.length > 0), "with a gap", "warning", "#/sources?state:gap"],
    [countSources((s) => !s.complete), "incomplete", "warning", "#/sources?state:incomplete"],
  ];
  const refusedCount = deployments.filter((d) => d.rollback_manifest && !d.can_roll_back).length;
  const countHealth = (label) => deployments.filter((d) => d.health.label === label).length;
  const deploymentProblems = [
    [countHealth("failing"), "failing", "failure", "#/deployments?state:failing"],
    [countHealth("degraded"), "degraded", "warning", "#/deployments?state:degraded"],
    [refusedCount, "cannot roll back", "warning", "#/deployments?state:refused"],
  ];
  return [
    createCard("Source generations", sources.length, sourceProblems, "all continuous", "sources"),
    createCard("View generations", views.length, viewProblems, "all ready", "views"),
    createCard("Deployments", deployments.length, deploymentProblems, "no problem", "deployments"),
  ];
}

function createLatencySection(title, samples) {
  const legend = [createText("accent", "━ p50"), createText("warning", "━ p99")];
  const requestCount = formatCount(computeSum(samples, (sample) => sample.request_count));
  const failureCount = formatCount(computeSum(samples, (sample) => sample.failure_count));
  const note =
    `Requests: ${requestCount}. Failed: ${failureCount}. Estimated from this gateway’s histogram. ` +
    "Java clients connect to the store nodes; see below.";
  return createSection(title, legend, createLatencyChart(samples), createNote(note));
}

function getStoreState(node) {
  if (!node.live) return ["failure", node.problem ? "excluded" : "failed"];
  if (node.problem) return ["warning", "slow"];
  return node.draining ? ["warning", "draining"] : ["success", "live"];
}

function getVoterState(voter) {
  if (voter.leader) return ["success", "leader"];
  if (voter.reachable == null) return ["muted", "unknown"];
  return voter.reachable ? ["success", "follower"] : ["failure", "unreachable"];
}

export function createOverviewPage(_target, filter) {
  const cards = createElement("div", { className: "cards" });
  const charts = createElement("div", { className: "columns" });
  const reads = createTable(
    "Java clients’ reads in the last minute",
    [
      ["Deployment", ({ name }) => (name ? createLink("deployments", name) : "All"), "wrap"],
      ...Object.values(createCallColumns()),
    ],
    { pageSize: 6 },
  );
  const stores = createTable(
    "Store nodes",
    [
      ["Node", (node) => node.id],
      ["State", (node) => createBadge(...getStoreState(node))],
      ["Problem", (node) => node.problem, "wrap"],
      ["Zone", (node) => node.zone],
      ["Address", (node) => createCode(node.address)],
      [
        "Table memory",
        (node) => [
          createProgress(node.memory_used_bytes / node.memory_limit_bytes || 0),
          `${formatBytes(node.memory_used_bytes)} of ${formatBytes(node.memory_limit_bytes)}`,
        ],
      ],
      ["Primary shards", (node) => node.primary_count, "number"],
      ["Voter shards", (node) => node.voter_count, "number"],
      ["Cached shards", (node) => node.cache_count, "number"],
    ],
    {
      getTerms: (node) => [
        node.id,
        node.zone,
        node.address,
        formatStateTerm(getStoreState(node)[1]),
      ],
      filter,
    },
  );
  const registries = createTable("Registry voters", [
    ["Address", (node) => createCode(node.address)],
    ["State", (node) => createBadge(...getVoterState(node))],
  ]);

  // The plots need only the gateway, so they stay current while the registry is unavailable.
  async function loadLatency() {
    const latency = await fetchJson("latency");
    patchChildren(
      charts,
      createLatencySection("Read latency at this gateway", latency.reads),
      createLatencySection("Write latency at this gateway", latency.writes),
    );
  }

  return {
    elements: [
      cards,
      charts,
      reads.element,
      stores.element,
      createElement("div", { className: "narrow" }, registries.element),
    ],
    async load() {
      const [status] = await Promise.all([fetchJson("status"), loadLatency()]);
      patchChildren(cards, ...createClusterCards(status.cluster), ...createCatalogCards(status));
      const slowestFirst = status.deployments
        .filter((deployment) => deployment.reads)
        .sort((a, b) => b.reads.p99_millis - a.reads.p99_millis);
      reads.setRows(slowestFirst.length > 1 ? [status, ...slowestFirst] : slowestFirst);
      stores.setRows(status.cluster.store_nodes);
      registries.setRows(status.cluster.registry_nodes);
      return status;
    },
  };
}
