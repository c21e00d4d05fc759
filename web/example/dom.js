/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @param {Error} error */
export function showError(error) {
  if (error.name !== "AbortError") getElement("error").textContent = error.message;
}
