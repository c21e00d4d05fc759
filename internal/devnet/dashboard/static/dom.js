// Element construction. Strings always become text nodes, never markup.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/**
 * @param {keyof HTMLElementTagNameMap} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 * @returns {HTMLElement}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * Replaces only the children that differ, so that the others keep their focus,
 * text selection and tooltip across refreshes.
 * @param {string} id
 * @param {(Node | string)[]} children
 */
export function updateChildren(id, ...children) {
  patchChildren(getElement(id), children);
}

/**
 * @param {HTMLElement} parent
 * @param {(Node | string)[]} children
 */
function patchChildren(parent, children) {
  /** @type {Set<Node>} */
  const obsolete = new Set(parent.childNodes);
  const nodes = children.map((child) => {
    const node = typeof child === "string" ? document.createTextNode(child) : child;
    const reused = reuseNode([...obsolete], node);
    obsolete.delete(reused);
    return reused;
  });
  for (const node of obsolete) parent.removeChild(node);
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

/**
 * Returns the candidate that shows the same block, updated to match `node`, or else an equal candidate, or else `node`.
 * @param {Node[]} candidates
 * @param {Node} node
 */
function reuseNode(candidates, node) {
  if (!(node instanceof HTMLElement && node.dataset.headerHash)) {
    return candidates.find((candidate) => candidate.isEqualNode(node)) ?? node;
  }
  const existing = candidates
    .filter((candidate) => candidate instanceof HTMLElement)
    .find((candidate) => candidate.dataset.headerHash === node.dataset.headerHash);
  if (!existing) return node;
  existing.className = node.className;
  existing.title = node.title;
  patchChildren(existing, [...node.childNodes]);
  return existing;
}
