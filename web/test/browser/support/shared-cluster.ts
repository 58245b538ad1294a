import { inject } from "vitest";

export interface SharedCluster {
  dir: string;
  link: string;
  tokens: Record<string, string>;
}

declare module "vitest" {
  interface ProvidedContext {
    clusters: SharedCluster[];
  }
}

/** The cluster of this worker's test files. They run one at a time, so a test may kill its nodes. */
export function sharedCluster(): SharedCluster {
  const cluster = inject("clusters")[Number(process.env.VITEST_POOL_ID) - 1];
  if (!cluster) throw new Error("There are more workers than clusters: set BROWSER_WORKERS.");
  return cluster;
}
