// The changes of the registry, by epoch.

import { fetchJson } from "./api.js";
import {
  abbreviateIds,
  createBadge,
  createElement,
  createNote,
  formatCount,
  formatTime,
} from "./elements.js";
import { splitTerms } from "./filter.js";
import { createTable } from "./table.js";

const ENTRY_LIMIT = 1000;
const ACTION_STYLES = {
  promote: "success",
  admit: "accent",
  apply: "accent",
  rollback: "failure",
  "rollback, revoke": "failure",
  "node failed": "failure",
  "node returned": "success",
};

// Sources, views and deployments have separate names, and an entry without subject_kinds has those of its action.
const ROLLOUT_ACTIONS = ["admit", "promote", "rollback", "rollback, revoke", "revoke"];
const KINDS_BY_ACTION = new Map(
  [
    [["sources"], ["load", "overwrite", "gap", "rollback source", "retire source"]],
    [["sources"], ["open writer", "close writer"]],
    [["views"], ["ready", "stop", "backfill", "backfill failed", "retire"]],
    [["views", "deployments"], ROLLOUT_ACTIONS],
  ].flatMap(([kinds, actions]) => actions.map((action) => [action, kinds])),
);

/** Returns whether `entry` changed the source, view or deployment `name`. */
function hasSubject(entry, kind, name) {
  const isSubject = (subject, index) =>
    (kind === "deployments" ? subject === name : subject.startsWith(`${name}@`)) &&
    (!entry.subject_kinds || `${entry.subject_kinds[index]}s` === kind);
  const hasKind = KINDS_BY_ACTION.get(entry.action)?.includes(kind) ?? true;
  return hasKind && entry.subjects.some(isSubject);
}

/** Creates a table whose `load` fetches the newest changes of `subject`, or of everything. */
export function createHistoryTable(options) {
  const table = createTable(
    "Timeline",
    [
      ["Epoch", (entry) => entry.epoch, "number"],
      ["Time (UTC)", (entry) => formatTime(entry.time)],
      ["Action", (entry) => createBadge(ACTION_STYLES[entry.action] ?? "muted", entry.action)],
      ["Caller", (entry) => entry.caller, "wrap"],
      [
        "Change",
        ({ summary }) => createElement("span", { title: summary }, abbreviateIds(summary)),
        "wrap",
      ],
    ],
    {
      getTerms: (entry) => [
        ...splitTerms(`${entry.action} ${entry.caller} ${entry.summary}`),
        ...entry.subjects,
      ],
      ...options,
    },
  );
  const note = createNote(
    `The newest ${formatCount(ENTRY_LIMIT)} changes. “genlock history” lists older ones.`,
  );
  note.hidden = true;
  table.element.append(note);
  return {
    element: table.element,
    async load(kind, subject) {
      const { entries } = await fetchJson("history", {
        limit: ENTRY_LIMIT,
        ...(subject && { subject }),
      });
      note.hidden = entries.length < ENTRY_LIMIT;
      table.setRows(entries.filter((entry) => !subject || hasSubject(entry, kind, subject)));
    },
  };
}

export function createTimelinePage(_target, filter) {
  const history = createHistoryTable({ filter });
  return {
    elements: [history.element],
    async load() {
      const [cluster] = await Promise.all([fetchJson("cluster"), history.load()]);
      return cluster;
    },
  };
}
