// Derives the health of each deployment from the view generations that it is served.

import { formatGeneration } from "./elements.js";

const UNREADABLE_LABELS = { BACKFILLING: "backfilling", LAPSED: "stopped", RETIRED: "retired" };

/** Returns a function from `view@N` to its status. The status omits retired generations. */
export function indexViews({ views }) {
  const viewsByName = new Map(views.map((view) => [formatGeneration(view), view]));
  return (generation) => viewsByName.get(generation) ?? { state: "RETIRED", refusals: [] };
}

/** Returns why `view` cannot be read, or undefined. */
export const findUnreadableLabel = (view) => UNREADABLE_LABELS[view.state];

// The promotion stays in these states, although its values may be missing.
const isWatchTripped = (watch) => ["ROLLING_BACK", "ROLLBACK_REFUSED"].includes(watch?.state);

/** Considers the active manifest, and the others that a process has open. */
function computeHealth(deployment, getView) {
  const used = deployment.manifests.filter((m) => m.active || m.process_count > 0);
  const failures = [];
  const warnings = [];
  for (const generation of new Set(used.flatMap((manifest) => manifest.generations))) {
    const view = getView(generation);
    const label = findUnreadableLabel(view);
    if (label) {
      failures.push(`Reads of ${generation} fail, because it is ${label}.`);
    } else {
      warnings.push(...view.refusals.map((refusal) => refusal.message));
    }
  }
  const { reads, watch } = deployment;
  if (isWatchTripped(watch)) {
    const refusal = watch.refusal ? ` The rollback was refused: ${watch.refusal}` : "";
    failures.push(`Its watch is ${watch.state}: ${watch.finding}.${refusal}`);
  } else if (watch?.inconclusive) {
    warnings.push(`Its watch is INCONCLUSIVE: ${watch.finding}.`);
  }
  if (reads?.failure_count > 0 && reads.call_count === 0) {
    failures.push(`All ${reads.failure_count} reads of the last minute failed.`);
  }
  const reasons = [...failures, ...warnings];
  if (failures.length > 0) return { style: "failure", label: "failing", reasons };
  if (warnings.length > 0) return { style: "warning", label: "degraded", reasons };
  return used.length > 0
    ? { style: "success", label: "ready", reasons }
    : { style: "muted", label: "inactive", reasons };
}

/** Returns the deployments of `status`, each with `health`. */
export function listDeployments(status) {
  const getView = indexViews(status);
  return status.deployments.map((d) => ({ ...d, health: computeHealth(d, getView) }));
}
