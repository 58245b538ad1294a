import type { BackgroundClock } from "./background-clock";
import type { Network } from "./connection/network";
import type { Storage } from "./store/storage";

/** What all the parts of one laptop are handed. */
export interface LaptopContext {
  readonly user: string;
  /** Whether the user may make privileged annotations, by the token that is in use. */
  readonly isEditor: () => boolean;
  readonly clock: BackgroundClock;
  readonly network: Network;
  readonly storage: Storage;
  /** From 0 up to 1. For spreading a crowd, never for an author's nonce. */
  readonly random: () => number;
}
