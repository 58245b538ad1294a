import { drawId, type Entry, type Head } from "./logs";
import type { LogHeader } from "./storage";

/** Turns each log of browser storage 1 into one entry and its head, all in the upgrade's transaction. */
export function upgradeLogs(upgrade: IDBTransaction): void {
  const covers = upgrade.objectStore("covers").openCursor();
  covers.onsuccess = () => {
    const cursor = covers.result;
    if (!cursor) {
      for (const name of ["covers", "batches"]) upgrade.db.deleteObjectStore(name);
      return;
    }
    const header: LogHeader = { ...cursor.value, next: 1, compactedBelow: 0 };
    const batches = upgrade
      .objectStore("batches")
      .getAll(IDBKeyRange.bound([header.id], [header.id, Infinity]));
    batches.onsuccess = () => {
      const log = drawId();
      const entry: Entry = { id: log, number: 0, previous: undefined, batches: batches.result };
      const head: Head = { log, turn: 0, header, last: entry.id, compacted: undefined };
      upgrade.objectStore("logs").add({ copy: header.id, log });
      upgrade.objectStore("entries").add(entry, [log, 0, entry.id]);
      upgrade.objectStore("heads").add(head, [log, 0]);
      cursor.continue();
    };
  };
}
