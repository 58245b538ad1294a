import type { ConnectionContext } from "./connection/node-connection";
import type { StartMerger } from "./merger";
import type { KnownClusters } from "./store/known-clusters";
import type { Storage } from "./store/storage";

/** The user and the I/O that all parts of one laptop share. */
export interface LaptopContext extends ConnectionContext {
  /** Whether the user may make privileged annotations, by the token that is in use. */
  readonly isEditor: () => boolean;
  /** The cluster that made the token that is in use. */
  readonly issuer: () => string;
  readonly knownClusters: KnownClusters;
  readonly storage: Storage;
  readonly startMerger: StartMerger;
}
