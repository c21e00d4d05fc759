// The checkboxes. Tabs share one node, so each setting is in localStorage and applies to all of them.
import { getInput, showError } from "./dom.js";

/** Returns the stored settings as options of `LightNode.start`. */
export function loadSettings() {
  return { paused: localStorage.getItem("paused") === "true", onDemand: localStorage.getItem("onDemand") === "true" };
}

/** @param {import("@dasnet/light").LightNode} node */
export function initializeSettings(node) {
  const applySettings = () => {
    const { paused, onDemand } = loadSettings();
    getInput("paused").checked = paused;
    getInput("on-demand").checked = onDemand;
    // The node pauses only once every tab has called pause.
    Promise.all([node.setOnDemand(onDemand), paused ? node.pause() : node.resume()]).catch(showError);
  };
  for (const [key, id] of Object.entries({ paused: "paused", onDemand: "on-demand" })) {
    getInput(id).onchange = () => {
      localStorage.setItem(key, String(getInput(id).checked));
      applySettings();
    };
  }
  addEventListener("storage", applySettings);
  applySettings();
}
