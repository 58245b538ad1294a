import {
  BulkMerge,
  type Edit,
  MergedReplica,
  packBatch,
  type Range,
  type Replica,
} from "../../../src/text";

/** Begins to merge these pages into a copy of `replica`. Calling the result has the replica adopt it. */
export function beginBulkMerge(replica: Replica, pages: readonly (readonly Edit[])[]) {
  const base = replica.history.version();
  const merge = new BulkMerge(structuredClone(replica.image("without its order")), Infinity);
  merge.addAll(pages.map(packBatch));
  const merged = structuredClone(merge.finish());
  if ("badAt" in merged) throw new Error(`page ${merged.badAt} does not apply`);
  return (exact?: readonly Range[]) => {
    const result = new MergedReplica(replica, base, merged);
    return result.adopt(result.difference(exact));
  };
}
