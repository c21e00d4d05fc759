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
  const parent = getElement(id);
  /** @type {Node[]} */
  const obsolete = [...parent.childNodes];
  const nodes = children.map((child) => {
    const node = typeof child === "string" ? document.createTextNode(child) : child;
    const index = obsolete.findIndex((existing) => existing.isEqualNode(node));
    return (index >= 0 && obsolete.splice(index, 1)[0]) || node;
  });
  for (const node of obsolete) parent.removeChild(node);
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}
