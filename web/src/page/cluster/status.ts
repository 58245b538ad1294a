/** The answer to `GET /api/cluster`; openapi.yaml says what each part means. */
export interface Status {
  nodes: NodeStatus[];
  racks: { name: string; up: number; nodes: number }[];
  shards: number;
  shortShards: { shard: number; copies: number; missing: string[] }[];
  healingObstacles: string[];
  /** Missing from a node of release 0.3.0. */
  awaitsConfirm?: string[];
}

export interface NodeStatus {
  name: string;
  rack: string;
  url: string;
  build: string;
  protocols: string;
  up: boolean;
  ready: boolean;
  homeOf: number;
  fitFor: number;
  waitsAsCopy: number;
  laptops: number;
  cannotReach: string[];
  incompatibleWith: string[];
  zooKeeperMismatch: string;
  saves: Bucket[];
}

export interface Bucket {
  upToMillis: number | null;
  count: number;
}
