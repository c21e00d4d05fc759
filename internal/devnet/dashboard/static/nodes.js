// Node health, grouped by role.

/** @import { NodeHealth, Outage } from "./api.js" */
import { createElement, getElement, updateChildren } from "./dom.js";

/** @type {Record<string, string>} */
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

/** @param {Outage[]} outages oldest first */
export function renderOutageHistory(outages) {
  updateChildren("outages", ...outages.map((outage) => createElement("li", "", describeOutage(outage))).reverse());
  getElement("outage-history").hidden = outages.length === 0;
}

/** @param {Outage} outage */
function describeOutage({ role, max_down_count, node_count, start_unix_micro, end_unix_micro }) {
  const start = new Date(start_unix_micro / 1000).toLocaleTimeString("en-GB");
  const period = end_unix_micro
    ? `from ${start} for ${Math.round((end_unix_micro - start_unix_micro) / 1e6)} s`
    : `since ${start}`;
  return `${roleTitles[role]}: up to ${max_down_count} of ${node_count} down ${period}`;
}

/** @param {NodeHealth} node */
function createNodeItem(node) {
  const item = createElement("li", `node ${node.health}`, `${node.index}`);
  item.classList.toggle("colluding", node.colluding);
  item.title =
    item.ariaLabel = `${node.role} ${node.index} at ${node.http}: ${node.health}${node.colluding ? ", colluding" : ""}`;
  return item;
}
