import { Rebase } from "../../../src/laptop/rebase";
import { RebaseRecord } from "../../../src/laptop/rebase-record";
import type { Author, Id, Replica, Version } from "../../../src/text";

/** Rebases `replica` itself, and returns the record as a tab would read it from the log. */
export function rebaseInPlace(
  replica: Replica,
  fork: Id,
  unacknowledged: Version,
  successor: Author,
  epochSeconds: number,
): RebaseRecord {
  const { rebased, record } = new Rebase(replica, [fork], {
    unacknowledged,
    successor,
    epochSeconds,
  }).draft();
  replica.become(rebased);
  return RebaseRecord.read(record.toBytes(1));
}
