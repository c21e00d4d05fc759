// Node health, grouped by role.

/** @import { NodeHealth } from "./api.js" */
import { createElement, getElement, updateChildren } from "./dom.js";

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
  renderOutage(nodes);
}

/** @param {NodeHealth[]} nodes */
function renderOutage(nodes) {
  const sentences = Object.entries(roleTitles).flatMap(([role, title]) => {
    const members = nodes.filter((node) => node.role === role);
    const downCount = members.filter((node) => node.health === "down").length;
    return downCount > 0 ? [`${title}: ${downCount} of ${members.length} down.`] : [];
  });
  updateChildren("outage", sentences.join(" "));
  getElement("outage").hidden = sentences.length === 0;
}

/** @param {NodeHealth} node */
function createNodeItem(node) {
  const item = createElement("li", `node ${node.health}`, `${node.index}`);
  item.classList.toggle("colluding", node.colluding);
  item.title =
    item.ariaLabel = `${node.role} ${node.index} at ${node.http}: ${node.health}${node.colluding ? ", colluding" : ""}`;
  return item;
}
