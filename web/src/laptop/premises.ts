import type { Network } from "./network";
import type { Storage } from "./storage";
import type { WakefulClock } from "./wakeful-clock";

/** What all the parts of one laptop are handed. */
export interface Premises {
  readonly user: string;
  /** Whether the user may make privileged annotations, by the token that is in use. */
  readonly isEditor: () => boolean;
  readonly clock: WakefulClock;
  readonly network: Network;
  readonly storage: Storage;
  /** From 0 up to 1. For spreading a crowd, never for an author's nonce. */
  readonly random: () => number;
}
