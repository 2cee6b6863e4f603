import { createElement, createSection, createText, formatCount } from "./elements.js";

/**
 * Creates a table that keeps its filter and page when `setRows` replaces the rows. The filter
 * matches the rows whose `getSearchText` contains every typed word.
 *
 * A column is `[heading, createCell, className]`.
 */
export function createTable(
  title,
  columns,
  { getSearchText, filter = "", controls = [], pageSize = 25 } = {},
) {
  let rows = null;
  let pageIndex = 0;
  const input = createElement("input", {
    type: "search",
    placeholder: "Filter",
    ariaLabel: `Filter ${title}`,
    value: filter,
    hidden: !getSearchText,
    oninput: () => showPage(0),
  });
  const range = createText("muted", "");
  const previous = createElement("button", { onclick: () => showPage(pageIndex - 1) }, "Previous");
  const next = createElement("button", { onclick: () => showPage(pageIndex + 1) }, "Next");
  const body = createElement("tbody", {});
  const headings = columns.map(([text, , className = ""]) =>
    createElement("th", { className }, text),
  );
  const head = createElement("thead", {}, createElement("tr", {}, headings));

  function createRow(row) {
    const cells = columns.map(([, createCell, className = ""]) =>
      createElement("td", { className }, createCell(row)),
    );
    return createElement("tr", {}, cells);
  }

  function matchesFilter(row) {
    const text = getSearchText(row).toLowerCase();
    return input.value
      .toLowerCase()
      .split(" ")
      .every((word) => text.includes(word));
  }

  function showPage(index) {
    const matches = (getSearchText ? rows?.filter(matchesFilter) : rows) ?? [];
    const pageCount = Math.ceil(matches.length / pageSize);
    pageIndex = Math.max(0, Math.min(index, pageCount - 1));
    const start = pageIndex * pageSize;
    const shown = matches.slice(start, start + pageSize);
    body.replaceChildren(...shown.map(createRow));
    if (shown.length === 0) {
      const cell = createElement("td", { className: "muted", colSpan: columns.length });
      cell.textContent = rows === null ? "Loading…" : rows.length > 0 ? "No match" : "None";
      body.append(createElement("tr", {}, cell));
    }
    range.textContent = `${start + 1}–${start + shown.length} of ${formatCount(matches.length)}`;
    range.hidden = previous.hidden = next.hidden = pageCount < 2;
    previous.disabled = pageIndex === 0;
    next.disabled = pageIndex >= pageCount - 1;
  }

  showPage(0);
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
