/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/**
 * Leaves equal text in place, so that it stays selected and a screen reader does not repeat it.
 * @param {HTMLElement} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Omits a timeout, whose cause the status line shows for as long as it lasts.
 * @param {Error} error
 */
export function showError(error) {
  if (error.name !== "AbortError" && error.name !== "TimeoutError") getElement("error").textContent = error.message;
}

const REFRESH_INTERVAL_MS = 1000;

/** @returns {Promise<undefined>} */
export const waitForRefresh = () => new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
