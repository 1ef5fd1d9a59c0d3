// A database of one store in IndexedDB. What is written is on the disk once it has resolved.

/** @param {string} database @param {string} store */
export function indexedStore(database, store) {
  /** @template T @param {IDBTransactionMode} mode @param {(store: IDBObjectStore) => IDBRequest<T>} use @returns {Promise<T>} */
  return (mode, use) =>
    new Promise((resolve, reject) => {
      const opening = indexedDB.open(database);
      opening.onupgradeneeded = () => opening.result.createObjectStore(store);
      opening.onerror = () => reject(opening.error);
      opening.onsuccess = () => {
        const transaction = opening.result.transaction(store, mode, { durability: "strict" });
        const request = use(transaction.objectStore(store));
        transaction.oncomplete = () => resolve(request.result);
        transaction.onabort = () => reject(transaction.error);
        // Safari would wait for this page to take the result, even from its back/forward cache,
        // and keep every other page from the store meanwhile.
        transaction.commit();
        opening.result.close();
      };
    });
}
