import type { BackgroundClock } from "./background-clock";
import type { Network } from "./connection/network";
import type { KnownClusters } from "./store/known-clusters";
import type { Storage } from "./store/storage";

/** The user and the I/O that all parts of one laptop share. */
export interface LaptopContext {
  readonly user: string;
  /** Whether the user may make privileged annotations, by the token that is in use. */
  readonly isEditor: () => boolean;
  /** The cluster that made the token that is in use. */
  readonly issuer: () => string;
  readonly knownClusters: KnownClusters;
  readonly clock: BackgroundClock;
  readonly network: Network;
  readonly storage: Storage;
  /** From 0 up to 1. For jitter and tie-breaks, never for an author's nonce. */
  readonly random: () => number;
}
