// Node health, grouped by role.

/** @import { NodeHealth } from "./api.js" */
import { createElement, updateChildren } from "./dom.js";

const roleTitles = { producer: "Producer", storage: "Storage nodes", relay: "Relays", swarm: "Light node swarms" };

/** @param {NodeHealth[]} nodes */
export function renderNodes(nodes) {
  const groups = Object.entries(roleTitles).map(([role, title]) => {
    const members = nodes.filter((node) => node.role === role);
    const readyCount = members.filter((node) => node.health === "ready").length;
    const heading = createElement(
      "h3",
      "",
      `${title} `,
      createElement("span", "note", `${readyCount} of ${members.length} ready`),
    );
    return createElement("div", "", heading, createElement("ul", "", ...members.map(createNodeItem)));
  });
  updateChildren("nodes", ...groups);
}

/** @param {NodeHealth} node */
function createNodeItem(node) {
  const item = createElement("li", `node ${node.health}`, `${node.index}`);
  item.classList.toggle("colluding", node.colluding);
  item.title =
    item.ariaLabel = `${node.role} ${node.index} at ${node.http}: ${node.health}${node.colluding ? ", colluding" : ""}`;
  return item;
}
