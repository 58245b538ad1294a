import { figure } from "../format";
import type { Bucket, NodeStatus, Status } from "./status";

/** The saves of `nodes` since `earlier`, or since each started. A restart empties a node's counts. */
export function savesSince(nodes: NodeStatus[], earlier: Status | undefined): Bucket[] {
  const sum: Bucket[] = [];
  for (const { name, saves } of nodes) {
    const then = earlier?.nodes.find((node) => node.name === name)?.saves ?? [];
    // The node was down at `earlier`, so there is no way to tell which of its saves are recent.
    if (earlier && then.length === 0) continue;
    const restarted = saves.some(({ count }, i) => count < (then[i]?.count ?? 0));
    saves.forEach(({ upToMillis, count }, i) => {
      const before = restarted ? 0 : (then[i]?.count ?? 0);
      sum[i] = { upToMillis, count: (sum[i]?.count ?? 0) + count - before };
    });
  }
  return sum;
}

export function total(saves: Bucket[]): number {
  return saves.reduce((sum, { count }) => sum + count, 0);
}

/** The percentile `share` (0 to 1) of the save times, rounded up to its bucket's limit. */
export function within(saves: Bucket[], share: number): string {
  let left = share * total(saves);
  if (left === 0) return "–";
  const bucket = saves.find(({ count }) => {
    left -= count;
    return left <= 0;
  });
  return bucket?.upToMillis ? duration(bucket.upToMillis) : "slower";
}

export function duration(millis: number): string {
  return millis < 1000 ? `${figure(millis)} ms` : `${millis / 1000} s`;
}
