// Updates the page in place, so that a refresh keeps the selected text and the keyboard focus.

/** A row is identified by its first cell, and any other node by its type. */
const getKey = (node) => (node.nodeName === "TR" ? node.cells[0].textContent : node.nodeName);

function patchNode(node, expected) {
  if (node.isEqualNode(expected)) return;
  if (node.cloneNode().isEqualNode(expected.cloneNode())) {
    patchChildren(node, ...expected.childNodes);
  } else {
    node.replaceWith(expected);
  }
}

/** Like `replaceChildren`, but leaves equal nodes in place. It ignores their event handlers. */
export function patchChildren(parent, ...children) {
  const fragment = new DocumentFragment();
  fragment.append(...children);
  const remaining = [...parent.childNodes];
  for (const expected of [...fragment.childNodes]) {
    const index = remaining.findIndex((node) => getKey(node) === getKey(expected));
    if (index < 0) {
      parent.insertBefore(expected, remaining[0] ?? null);
    } else {
      remaining.splice(0, index).forEach((node) => node.remove());
      patchNode(remaining.shift(), expected);
    }
  }
  remaining.forEach((node) => node.remove());
}
