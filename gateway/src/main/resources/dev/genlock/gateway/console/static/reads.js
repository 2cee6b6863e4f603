// What Java clients and gateways reported about their reads in the last minute.

import { computeSum, createLink, createText, formatCount } from "./elements.js";
import { createTable } from "./table.js";

const STATUS_STYLES = {
  PRESENT: "",
  NULL: "",
  NOT_FOUND: "warning",
  STALE: "warning",
  TRANSFORM_ERROR: "failure",
  INCOMPLETE: "warning",
};

const formatLatency = (millis) => `${millis.toFixed(millis < 10 ? 2 : 0)} ms`;
const formatRate = (rate) => (rate > 0 && rate < 0.0001 ? "<0.01%" : `${(100 * rate).toFixed(2)}%`);
const createRate = (rate, style) =>
  rate > 0 ? createText(style, formatRate(rate)) : createText("muted", "0");

const computeMissingRate = (views) =>
  computeSum(views, (view) => view.value_count * (1 - view.rates.PRESENT)) /
  computeSum(views, (view) => view.value_count);

/** Returns the columns for rows that may have `reads`. */
export function createCallColumns() {
  const createColumn = (heading, format) => [
    heading,
    ({ reads }) => (reads ? format(reads) : createText("muted", "–")),
    "number",
  ];
  const createLatencyColumn = (heading, field) =>
    createColumn(heading, (reads) =>
      reads.call_count > 0 ? formatLatency(reads[field]) : createText("muted", "–"),
    );
  return {
    calls: createColumn("Calls", (reads) => formatCount(reads.call_count)),
    failures: createColumn("Failed", ({ failure_count: count }) =>
      createText(count > 0 ? "failure" : "", formatCount(count)),
    ),
    p50: createLatencyColumn("p50", "p50_millis"),
    p99: createLatencyColumn("p99", "p99_millis"),
    missing: createColumn("Missing", ({ views }) =>
      views.length > 0 ? createRate(computeMissingRate(views), "warning") : "",
    ),
  };
}

/** Its rows are those of `listViewReads`. */
export function createStatusTable({ showsDeployment }) {
  const deploymentColumn = ["Deployment", (row) => createLink("deployments", row.deployment), "wrap"];
  return createTable("Values read in the last minute", [
    ...(showsDeployment ? [deploymentColumn] : []),
    ["View", (row) => createLink("views", row.view), "wrap"],
    ["Values", (row) => formatCount(row.value_count), "number"],
    ...Object.entries(STATUS_STYLES).map(([status, style]) => [
      status,
      (row) => createRate(row.rates[status], style),
      "number",
    ]),
  ]);
}

export const listViewReads = (deployments) =>
  deployments.flatMap(({ name, reads }) =>
    (reads?.views ?? []).map((view) => ({ deployment: name, ...view })),
  );
