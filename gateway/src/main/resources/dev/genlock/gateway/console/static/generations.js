// The lists of view and source generations, and the page of one view or source.

import { fetchJson, fetchStatus } from "./api.js";
import {
  createBadge,
  createCode,
  createCountLink,
  createElement,
  createLines,
  createLink,
  createList,
  createNote,
  createProgress,
  createText,
  formatBytes,
  formatCount,
  formatGeneration,
  formatTime,
} from "./elements.js";
import { createDiffTable } from "./diff.js";
import { formatStateTerm } from "./filter.js";
import { patchChildren } from "./patch.js";
import { createStatusTable, listViewReads } from "./reads.js";
import { createTable } from "./table.js";
import { createHistoryTable } from "./timeline.js";
import { countProcesses, createUsageColumns } from "./deployments.js";

const STATE_STYLES = { READY: "success", BACKFILLING: "accent", LAPSED: "muted" };
const OPEN_TERM = formatStateTerm("open");
const formatKnown = (count, format) => (count === null ? createText("muted", "–") : format(count));
const SIZE_COLUMNS = [
  ["Rows", (item) => formatKnown(item.row_count, formatCount), "number"],
  ["Size", (item) => formatKnown(item.byte_count, formatBytes), "number"],
];

/** Returns the views, each with `routes`: the admitted manifests that are served from it. */
function joinRoutes({ views, deployments }) {
  const routes = deployments.flatMap((deployment) =>
    deployment.manifests.flatMap((manifest) =>
      [...new Set(manifest.generations)].map((generation) => ({
        ...manifest,
        generation,
        deployment: deployment.name,
      })),
    ),
  );
  const groups = Map.groupBy(routes, (route) => route.generation);
  return views.map((view) => ({ ...view, routes: groups.get(formatGeneration(view)) ?? [] }));
}

function createBackfillCell(view) {
  if (view.state !== "BACKFILLING")
    return createText("muted", view.state === "READY" ? "done" : "");
  if (view.needed_load) return createText("warning", `needs a load of ${view.needed_load}`);
  return [createProgress(view.backfill_progress), `${Math.floor(100 * view.backfill_progress)}%`];
}

function createViewBadge(view) {
  const isFailing = view.state !== "READY" && view.routes.some((route) => route.active);
  return createBadge(isFailing ? "failure" : STATE_STYLES[view.state], view.state.toLowerCase());
}

function createDeploymentCount(view) {
  const count = new Set(view.routes.map((route) => route.deployment)).size;
  return createCountLink(count, `deployments?${formatGeneration(view)}`);
}

function createReaderCount(view) {
  const name = formatGeneration(view);
  return createCountLink(countProcesses(view.routes), `views/${name}?${name}+${OPEN_TERM}`);
}

/** Links to a view's source. That of a request view is `request, input@N, ...`. */
function createSourceLinks({ source }) {
  const [first, ...inputs] = source.split(", ");
  if (first.includes("@")) return createLink("sources", first);
  return [first, ...inputs.flatMap((input) => [", ", createLink("views", input)])];
}

const VIEW_COLUMNS = [
  ["Generation", (view) => createLink("views", formatGeneration(view)), "wrap"],
  ["State", createViewBadge],
  ["Backfill", createBackfillCell, "wrap"],
  ["Source", createSourceLinks, "wrap"],
  ...SIZE_COLUMNS,
  ["Deployments", createDeploymentCount, "number"],
  ["Readers", createReaderCount, "number"],
  ["Pinned", (view) => (view.pinned_by.length > 0 ? "yes" : createText("muted", "no"))],
  ["Promotable", (view) => (view.refusals.length > 0 ? createText("warning", "no") : "yes")],
];

function getSourceStates(source) {
  const states = [
    !source.complete && ["warning", "incomplete"],
    source.lagging && ["failure", "lagging"],
    source.gaps.length > 0 && ["warning", "gap"],
  ].filter(Boolean);
  return states.length > 0 ? states : [["success", "continuous"]];
}

const SOURCE_COLUMNS = [
  ["Generation", (source) => createLink("sources", formatGeneration(source)), "wrap"],
  ["State", (source) => createList(getSourceStates(source), (state) => createBadge(...state))],
  ...SIZE_COLUMNS,
  ["Last progress (UTC)", (source) => formatTime(source.last_progress)],
  ["Newest event (UTC)", (source) => formatTime(source.newest_event_time)],
  [
    "Open writers",
    (source) =>
      source.writers
        .filter((w) => w.open)
        .map((w) => w.name)
        .join(", "),
    "wrap",
  ],
];

function listViewNotes(view) {
  return [
    ...view.refusals.map((refusal) => `Not promotable: ${refusal.message}`),
    ...view.pinned_by,
  ];
}

const formatCoverage = (events) =>
  events.complete_since
    ? `Complete since ${events.complete_since}, watermark ${events.watermark ?? "none"}`
    : "Every window is INCOMPLETE until the first write";

/** Returns text such as `sum(amount) window: 1h` for an aggregate, and otherwise the expression. */
function formatExpression({ expression, aggregation }) {
  if (!aggregation) return expression;
  const { function: name, window = "lifetime", ...parameters } = aggregation;
  const settings = Object.entries({ window, ...parameters }).map((entry) => entry.join(": "));
  return `${name}(${expression ?? ""}) ${settings.join(", ")}`;
}

function listSourceNotes(source) {
  return [
    ...source.problems,
    ...source.gaps.map((gap) => `Gap from ${gap.start} to ${gap.end}: ${gap.reason}`),
    ...source.writers
      .filter((writer) => writer.rejected_record_count > 0)
      .map(
        (w) => `${w.name} rejected ${w.rejected_record_count} records, last: ${w.last_rejection}`,
      ),
  ];
}

const formatKey = (source) => source.entities.map((e) => `${e.key} (${e.type})`).join(", ");

function listViewProperties(definition) {
  if (definition.request) {
    const formatInput = (input) => `${input.name}: ${input.view}(${input.key_fields.join(", ")})`;
    return [
      ["Request", definition.request.map((f) => `${f.name} (${f.type})`).join(", ") || null],
      ["Inputs", definition.inputs.map(formatInput).join(", ") || null],
    ];
  }
  return [
    ["Key", formatKey(definition.source)],
    ["max_staleness", definition.max_staleness ?? "never"],
  ];
}

/** Returns `[name, value]` pairs for the reply of a view or source generation. */
function listProperties(kind, { definition, ...generation }) {
  const isRetired = generation.retired || generation.state === "RETIRED";
  const specific =
    kind === "views"
      ? [["Source", createSourceLinks(generation)], ...listViewProperties(definition)]
      : [
          ["Key", formatKey(definition)],
          ["timestamp_field", definition.timestamp_field],
          ["max_lag", definition.max_lag ?? "never"],
          ["retention", definition.retention],
          ["revision", definition.revision],
          ["event_id", definition.events?.id_field],
          ["max_idle", definition.events?.max_idle],
        ];
  return [
    ["State", isRetired ? createBadge("failure", "retired") : null],
    ["Description", definition.description],
    ["Owner", definition.owner ?? createText("muted", "none")],
    ...specific,
  ].filter(([, value]) => value != null);
}

/** Fetches generation `number`, or else the newest of the unretired `items`, or else the first. */
function fetchGeneration(kind, name, number, items) {
  const selectedNumber = Number(number) || (items[0]?.generation ?? 1);
  return fetchJson(`${kind}/${encodeURIComponent(name)}/generations/${selectedNumber}`);
}

/** The parts that the pages of a view and of a source share. `target` is `name` or `name@N`. */
function createDetailPage(
  kind,
  target,
  { columns, listGenerations, listNotes, related, listRelated },
) {
  const [name, targetNumber] = target.split("@");
  const generations = createTable("Generations", columns);
  const retired = createNote("");
  retired.hidden = true;
  generations.element.append(retired);
  const diff = createDiffTable(kind === "views" ? "view" : "source");
  const notes = createTable(kind === "views" ? "Pins and problems" : "Problems", [
    ["Generation", formatGeneration],
    ["Reasons", (item) => createLines(listNotes(item)), "wrap"],
  ]);
  const coverage = createTable("Events", [
    ["Generation", formatGeneration],
    ["Coverage", (source) => formatCoverage(source.events), "wrap"],
  ]);
  coverage.element.hidden = true;
  const fields = createTable("Definition", [
    ["Name", (field) => field.name],
    ["Type", (field) => createCode(field.type)],
    ["Unit", (field) => field.unit],
    ...(kind === "views"
      ? [["Expression", (field) => createCode(formatExpression(field)), "wrap"]]
      : []),
    ["Description", (field) => field.description, "wrap"],
  ]);
  const properties = createElement("dl", {});
  fields.element.querySelector(".toolbar").after(properties);
  const history = createHistoryTable({ pageSize: 10 });
  const statuses = createStatusTable({ showsDeployment: true });
  const reads = kind === "views" ? [statuses] : [];
  const tables = [generations, diff, fields, related, ...reads, coverage, notes, history];
  return {
    elements: [createElement("h1", {}, name), ...tables.map((table) => table.element)],
    async load() {
      const [status] = await Promise.all([fetchStatus(), history.load(kind, name)]);
      const items = listGenerations(status)
        .filter((item) => item.name === name)
        .reverse();
      generations.setRows(items);
      related.setRows(listRelated(items, status));
      statuses.setRows(listViewReads(status.deployments).filter((r) => r.view.startsWith(`${name}@`)));
      coverage.setRows(items.filter((item) => item.events));
      coverage.element.hidden = !items.some((item) => item.events);
      notes.setRows(items.filter((item) => listNotes(item).length > 0));
      const reply = await fetchGeneration(kind, name, targetNumber, items);
      reply.definition ??= reply.request_definition;
      const number = reply.generation;
      patchChildren(fields.element.querySelector("h2"), `Definition of ${name}@${number}`);
      patchChildren(
        properties,
        ...listProperties(kind, reply).flatMap(([label, value]) => [
          createElement("dt", {}, label),
          createElement("dd", {}, value),
        ]),
      );
      fields.setRows(reply.definition.features ?? reply.definition.columns);
      const allGenerations = reply.all_generations.map((generation) => ({
        name: `${name}@${generation}`,
        isRetired: !items.some((item) => item.generation === generation),
      }));
      const retiredLinks = allGenerations.flatMap((generation) =>
        generation.isRetired ? [" ", createLink(kind, generation.name)] : [],
      );
      patchChildren(retired, "Retired:", ...retiredLinks);
      retired.hidden = retiredLinks.length === 0;
      await diff.load(allGenerations, reply.all_generations.indexOf(number));
      return status;
    },
  };
}

function createListPage(table, listRows) {
  return {
    elements: [table.element],
    async load() {
      const status = await fetchStatus();
      table.setRows(listRows(status));
      return status;
    },
  };
}

export function createViewsPage(target, filter) {
  if (!target) {
    const getTerms = (view) => [
      formatGeneration(view),
      formatStateTerm(view.state),
      view.source,
      ...view.routes.map((route) => route.deployment),
    ];
    return createListPage(
      createTable("View generations", VIEW_COLUMNS, { getTerms, filter }),
      joinRoutes,
    );
  }
  return createDetailPage("views", target, {
    columns: VIEW_COLUMNS,
    listGenerations: joinRoutes,
    listNotes: listViewNotes,
    related: createTable(
      "Deployments that read it",
      [
        ["Generation", (route) => route.generation, "wrap"],
        ["Deployment", (route) => createLink("deployments", route.deployment), "wrap"],
        ...createUsageColumns(),
      ],
      {
        getTerms: (route) => [
          route.generation,
          route.deployment,
          route.id,
          ...(route.process_count > 0 ? [OPEN_TERM] : []),
        ],
        filter,
        pageSize: 10,
      },
    ),
    listRelated: (views) =>
      views.flatMap((view) => view.routes).sort((a, b) => b.process_count - a.process_count),
  });
}

export function createSourcesPage(target, filter) {
  const listSources = (status) => status.sources;
  if (!target) {
    const getTerms = (source) => [
      formatGeneration(source),
      ...getSourceStates(source).map(([, label]) => formatStateTerm(label)),
    ];
    return createListPage(
      createTable("Source generations", SOURCE_COLUMNS, { getTerms, filter }),
      listSources,
    );
  }
  return createDetailPage("sources", target, {
    columns: SOURCE_COLUMNS,
    listGenerations: listSources,
    listNotes: listSourceNotes,
    related: createTable("Views of it", VIEW_COLUMNS),
    listRelated: (sources, status) =>
      joinRoutes(status).filter((view) => sources.map(formatGeneration).includes(view.source)),
  });
}
