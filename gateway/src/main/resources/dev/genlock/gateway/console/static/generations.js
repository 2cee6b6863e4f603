// The lists of view and source generations, and the page of one view or source.

import { fetchJson } from "./api.js";
import {
  computeSum,
  createBadge,
  createCode,
  createElement,
  createLines,
  createLink,
  createList,
  createProgress,
  createText,
  formatBytes,
  formatCount,
  formatGeneration,
  formatTime,
} from "./elements.js";
import { createTable } from "./table.js";
import { createHistoryTable } from "./timeline.js";
import { createUsageColumns } from "./deployments.js";

const STATE_STYLES = { READY: "success", BACKFILLING: "accent", LAPSED: "muted" };
const SIZE_COLUMNS = [
  ["Rows", (item) => formatCount(item.row_count), "number"],
  ["Size", (item) => formatBytes(item.byte_count), "number"],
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

const VIEW_COLUMNS = [
  ["Generation", (view) => createLink("views", formatGeneration(view))],
  ["State", (view) => createBadge(STATE_STYLES[view.state], view.state.toLowerCase())],
  ["Backfill", createBackfillCell],
  ["Source", (view) => createLink("sources", view.source)],
  ...SIZE_COLUMNS,
  ["Deployments", (view) => new Set(view.routes.map((route) => route.deployment)).size, "number"],
  ["Readers", (view) => computeSum(view.routes, (route) => route.process_count), "number"],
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
  ["Generation", (source) => createLink("sources", formatGeneration(source))],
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

/** Compares any two generations of `name`, retired ones included. */
function createDiffTable(name) {
  const [left, right] = ["From generation", "To generation"].map((ariaLabel) =>
    createElement("select", { ariaLabel, onchange: () => loadDiff().catch(showFailure) }),
  );
  const failure = createText("failure", "");
  const showFailure = (error) => (failure.textContent = error.message);
  const table = createTable(
    "Differences",
    [
      ["Field", (change) => createCode(change.field), "wrap"],
      ["Before", (change) => createCode(change.before), "wrap failure"],
      ["After", (change) => createCode(change.after), "wrap success"],
      ["Changes the fingerprint", (change) => (change.affects_fingerprint ? "yes" : "no")],
    ],
    { controls: [failure, left, "→", right] },
  );

  async function loadDiff() {
    const diff = await fetchJson("diff", { left: left.value, right: right.value });
    if (diff.left === left.value && diff.right === right.value) {
      failure.textContent = "";
      table.setRows(diff.differences);
    }
  }

  function load(newestNumber, selectedNumber) {
    const isFirstLoad = left.length === 0;
    for (let number = left.length + 1; number <= newestNumber; number++) {
      [left, right].forEach((select) => select.add(new Option(`${name}@${number}`)));
    }
    if (isFirstLoad) {
      right.selectedIndex = Math.min(newestNumber, Math.max(2, selectedNumber)) - 1;
      left.selectedIndex = Math.max(0, right.selectedIndex - 1);
    }
    table.element.hidden = newestNumber < 2;
    return newestNumber < 2 ? null : loadDiff();
  }

  return { element: table.element, load };
}

/** The parts that the pages of a view and of a source share. `target` is `name` or `name@N`. */
function createDetailPage(
  kind,
  target,
  { columns, listGenerations, listNotes, related, listRelated },
) {
  const [name, targetNumber] = target.split("@");
  const generations = createTable("Generations", columns);
  const diff = createDiffTable(name);
  const notes = createTable(kind === "views" ? "Pins and problems" : "Problems", [
    ["Generation", formatGeneration],
    ["Reasons", (item) => createLines(listNotes(item)), "wrap"],
  ]);
  const fields = createTable("Definition", [
    ["Name", (field) => field.name],
    ["Type", (field) => createCode(field.type)],
    ["Unit", (field) => field.unit],
    ...(kind === "views" ? [["Expression", (field) => createCode(field.expression), "wrap"]] : []),
    ["Description", (field) => field.description, "wrap"],
  ]);
  const history = createHistoryTable({ pageSize: 10 });
  const tables = [generations, diff, fields, related, notes, history];
  return {
    elements: [createElement("h1", {}, name), ...tables.map((table) => table.element)],
    async load() {
      const [status] = await Promise.all([fetchJson("status"), history.load(name)]);
      const items = listGenerations(status)
        .filter((item) => item.name === name)
        .reverse();
      generations.setRows(items);
      related.setRows(listRelated(items, status));
      notes.setRows(items.filter((item) => listNotes(item).length > 0));
      const newestNumber = Math.max(
        Number(targetNumber) || 1,
        ...items.map((item) => item.generation),
      );
      const number = Number(targetNumber) || newestNumber;
      const { definition } = await fetchJson(
        `${kind}/${encodeURIComponent(name)}/generations/${number}`,
      );
      fields.element.querySelector("h2").textContent = `Definition of ${name}@${number}`;
      fields.setRows(definition.features ?? definition.columns);
      await diff.load(newestNumber, number);
      return status;
    },
  };
}

function createListPage(table, listRows) {
  return {
    elements: [table.element],
    async load() {
      const status = await fetchJson("status");
      table.setRows(listRows(status));
      return status;
    },
  };
}

export function createViewsPage(target, filter) {
  if (!target) {
    const getSearchText = (view) =>
      [
        formatGeneration(view),
        view.state,
        view.source,
        ...view.routes.map((r) => r.deployment),
      ].join(" ");
    return createListPage(
      createTable("View generations", VIEW_COLUMNS, { getSearchText, filter }),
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
        ["Generation", (route) => route.generation],
        ["Deployment", (route) => createLink("deployments", route.deployment)],
        ...createUsageColumns(),
      ],
      {
        getSearchText: (route) => `${route.generation} ${route.deployment} ${route.id}`,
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
    const getSearchText = (source) =>
      [formatGeneration(source), ...getSourceStates(source).map(([, label]) => label)].join(" ");
    return createListPage(
      createTable("Source generations", SOURCE_COLUMNS, { getSearchText, filter }),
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
