const SCHEMA_VERSION = 1;
const OBJECT_STORE = "entries";
// After a reload, the previous page's worker may hold the lock until the browser has terminated it.
const LOCK_TIMEOUT_MS = 5000;

/** The Go package's Store on IndexedDB. Each method resolves when its transaction has committed. */
export class Store {
  private constructor(private readonly database: IDBDatabase) {}

  /** Opens the database, and excludes other workers from it until this one terminates. */
  static async open(databaseName: string): Promise<Store> {
    await lockDatabase(databaseName);
    return new Promise((resolve, reject) => {
      const request = indexedDB.open(databaseName, SCHEMA_VERSION);
      request.onupgradeneeded = () => request.result.createObjectStore(OBJECT_STORE);
      request.onsuccess = () => resolve(new Store(request.result));
      request.onerror = () => reject(request.error);
    });
  }

  get(key: string): Promise<Uint8Array | undefined> {
    return this.runTransaction("readonly", (entries) => entries.get(key));
  }

  async put(key: string, value: Uint8Array): Promise<void> {
    await this.runTransaction("readwrite", (entries) => entries.put(value, key));
  }

  delete(key: string): Promise<void> {
    return this.runTransaction("readwrite", (entries) => entries.delete(key));
  }

  /** Returns all keys, and their values in the same order. */
  list(): Promise<[IDBValidKey[], Uint8Array[]]> {
    return Promise.all([
      this.runTransaction("readonly", (entries) => entries.getAllKeys()),
      this.runTransaction("readonly", (entries) => entries.getAll()),
    ]);
  }

  private runTransaction<Result>(
    mode: IDBTransactionMode,
    createRequest: (entries: IDBObjectStore) => IDBRequest<Result>,
  ): Promise<Result> {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(OBJECT_STORE, mode, { durability: "strict" });
      const request = createRequest(transaction.objectStore(OBJECT_STORE));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    });
  }
}

function lockDatabase(databaseName: string): Promise<void> {
  return new Promise((resolve, reject) => {
    const signal = AbortSignal.timeout(LOCK_TIMEOUT_MS);
    const holdLock = () => new Promise<never>(() => resolve());
    navigator.locks.request(`dasnet:${databaseName}`, { signal }, holdLock).catch((error) => {
      reject(
        signal.aborted
          ? new Error(`database "${databaseName}" is in use by a light node in this or another tab`)
          : error,
      );
    });
  });
}
