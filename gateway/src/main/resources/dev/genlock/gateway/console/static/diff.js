// The differences between two generations of a view or source.

import { fetchJson } from "./api.js";
import { createCode, createElement, createText } from "./elements.js";
import { patchChildren } from "./patch.js";
import { createTable } from "./table.js";

/** Compares any two generations, retired ones included. `kind` is "view" or "source". */
export function createDiffTable(kind) {
  let hasUserSelection = false;
  const [left, right] = ["From generation", "To generation"].map((ariaLabel) =>
    createElement("select", { ariaLabel, onchange: selectGenerations }),
  );
  const failure = createText("failure", "");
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
    const diff = await fetchJson("diff", { kind, left: left.value, right: right.value });
    if (diff.left === left.value && diff.right === right.value) {
      failure.textContent = "";
      table.setRows(diff.differences);
    }
  }

  function selectGenerations() {
    hasUserSelection = true;
    table.setRows(null);
    loadDiff().catch((error) => (failure.textContent = error.message));
  }

  /** Until the user selects, it compares `generations[shownIndex]` with its predecessor. */
  function load(generations, shownIndex) {
    for (const select of [left, right]) {
      generations.forEach(({ name, isRetired }, index) => {
        if (index === select.length) select.add(new Option("", name));
        patchChildren(select.options[index], isRetired ? `${name} (retired)` : name);
      });
    }
    table.element.hidden = left.length < 2;
    if (table.element.hidden) return null;
    if (!hasUserSelection) {
      right.selectedIndex = Math.max(1, shownIndex);
      left.selectedIndex = right.selectedIndex - 1;
    }
    return loadDiff();
  }

  return { element: table.element, load };
}
