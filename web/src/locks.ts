/**
 * Resolves once this context holds the Web Lock `name`, with the function that releases it.
 * The browser also releases it when the context ends. `signal` aborts only the wait.
 */
export function acquireLock(name: string, signal?: AbortSignal): Promise<() => void> {
  return new Promise((resolve, reject) => {
    const holdLock = () => new Promise<void>((release) => resolve(release));
    navigator.locks.request(name, { signal }, holdLock).catch(reject);
  });
}
