import { decodeRows, type Edit, EditRows, MalformedError, Replica } from "../../text";

/** The first bytes of the records that a log has among its batches. No batch begins with these. */
export const RecordKind = { RECEIPTS: 0x80, REBASE: 0x81 } as const;

/** The edits of something in a log. A record has none. */
export function storedRows(stored: Uint8Array): EditRows {
  const isRecord = stored[0] === RecordKind.RECEIPTS || stored[0] === RecordKind.REBASE;
  return isRecord ? EditRows.NONE : decodeRows(stored, Infinity);
}

/** None if it is damaged, which a read of the log reports. */
export function readableEdits(stored: Uint8Array): readonly Edit[] {
  try {
    return storedRows(stored).edits();
  } catch (cause) {
    if (cause instanceof MalformedError) return [];
    throw cause;
  }
}

/** Undefined if the log is damaged. */
export function replicaOf(batches: readonly Uint8Array[]): Replica | undefined {
  const replica = new Replica();
  try {
    return batches.some((batch) => replica.load(storedRows(batch))) ? undefined : replica;
  } catch (cause) {
    if (cause instanceof MalformedError) return undefined;
    throw cause;
  }
}
