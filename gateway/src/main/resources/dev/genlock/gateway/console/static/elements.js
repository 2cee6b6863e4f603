// Builds DOM nodes and formats values. A string is always appended as a text node.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

export const createText = (className, text) => createElement("span", { className }, text);
export const createBadge = (style, text) => createText(`badge ${style}`, text);
export const createCode = (text) => createElement("code", {}, text);
export const createNote = (text) => createElement("p", { className: "note" }, text);
export const createLines = (lines) => lines.map((line) => createElement("div", {}, line));

/** Links to the page of one view, source or deployment. `name` may end in `@N`. */
export function createLink(page, name) {
  return createElement("a", { href: `#/${page}/${encodeURIComponent(name)}` }, name);
}

/** Links `count` to `#/path`, unless it is zero. */
export function createCountLink(count, path) {
  return count > 0 ? createElement("a", { href: `#/${path}` }, formatCount(count)) : "0";
}

/** Shows the first `limit` of `items`, and the number of the others. */
export function createList(items, createItem, limit = Infinity) {
  const remainder = items.length > limit ? createText("muted", `+${items.length - limit}`) : null;
  const shown = items.slice(0, limit).map((item) => createItem(item));
  return createElement("div", { className: "list" }, shown, remainder);
}

export function createSection(title, controls, ...content) {
  const heading = createElement("h2", {}, title);
  const toolbar = createElement("div", { className: "toolbar" }, heading, controls);
  return createElement("section", {}, toolbar, ...content);
}

export const createProgress = (value) => createElement("progress", { value });
export const formatCount = (count) => count.toLocaleString("en-US");
export const formatGeneration = (item) => `${item.name}@${item.generation}`;
export const formatTime = (time) => (time ? time.slice(0, 19).replace("T", " ") : "–");
export const abbreviateIds = (text) => text.replace(/\b([0-9a-f]{12})[0-9a-f]{20}\b/g, "$1…");
export const computeSum = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const amount = (byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1);
  return `${amount} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}
