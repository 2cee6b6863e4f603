import { createElement, createList, createSection, createText, formatCount } from "./elements.js";
import { findHiddenMatches, matchesFilter, parseFilter } from "./filter.js";
import { patchChildren } from "./patch.js";

const LISTED_MATCH_COUNT = 3;

/**
 * Creates a table that keeps its filter and page when `setRows` replaces the rows, and in the
 * browser's history entry. The filter applies to the terms that `getTerms` returns for a row.
 *
 * A column is `[heading, createCell, className]`.
 */
export function createTable(
  title,
  columns,
  { getTerms, filter = "", controls = [], pageSize = 25 } = {},
) {
  let rows = null;
  const savedState = history.state?.[title];
  let pageIndex = savedState?.pageIndex ?? 0;
  const input = createElement("input", {
    type: "search",
    placeholder: "Filter",
    ariaLabel: `Filter ${title}`,
    value: savedState?.filter ?? filter,
    hidden: !getTerms,
    oninput: () => selectPage(0),
  });
  const range = createText("muted", "");
  const previous = createElement("button", { onclick: () => selectPage(pageIndex - 1) }, "Previous");
  const next = createElement("button", { onclick: () => selectPage(pageIndex + 1) }, "Next");
  const body = createElement("tbody", {});
  const headings = columns.map(([text, , className = ""]) =>
    createElement("th", { className }, text),
  );
  const head = createElement("thead", {}, createElement("tr", {}, headings));

  function createRow(row, words) {
    const cells = columns.map(([, createCell, className = ""]) =>
      createElement("td", { className }, createCell(row)),
    );
    const element = createElement("tr", {}, cells);
    const matches = words.length > 0 ? findHiddenMatches(getTerms(row), words, element) : [];
    if (matches.length > 0) {
      const createMatch = (term) => createElement("mark", {}, `matches ${term}`);
      const cell = element.querySelector("td.wrap") ?? cells[0];
      cell.append(createList(matches, createMatch, LISTED_MATCH_COUNT));
    }
    return element;
  }

  function selectPage(index) {
    showPage(index);
    history.replaceState({ ...history.state, [title]: { filter: input.value, pageIndex } }, "");
  }

  function showPage(index) {
    const words = getTerms ? parseFilter(input.value) : [];
    const matches = (rows ?? []).filter(
      (row) => words.length === 0 || matchesFilter(getTerms(row), words),
    );
    const pageCount = Math.ceil(matches.length / pageSize);
    pageIndex = rows === null ? index : Math.max(0, Math.min(index, pageCount - 1));
    const start = pageIndex * pageSize;
    const shown = matches.slice(start, start + pageSize);
    const rowElements = shown.map((row) => createRow(row, words));
    if (shown.length === 0) {
      const cell = createElement("td", { className: "muted", colSpan: columns.length });
      cell.textContent = rows === null ? "Loading…" : rows.length > 0 ? "No match" : "None";
      rowElements.push(createElement("tr", {}, cell));
    }
    patchChildren(body, ...rowElements);
    patchChildren(range, `${start + 1}–${start + shown.length} of ${formatCount(matches.length)}`);
    range.hidden = previous.hidden = next.hidden = pageCount < 2;
    previous.disabled = pageIndex === 0;
    next.disabled = pageIndex >= pageCount - 1;
  }

  showPage(pageIndex);
  return {
    element: createSection(
      title,
      createElement("div", { className: "controls" }, controls, range, previous, next, input),
      createElement("div", { className: "scroll" }, createElement("table", {}, head, body)),
    ),
    setRows(newRows) {
      rows = newRows;
      showPage(pageIndex);
    },
  };
}
