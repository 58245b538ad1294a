/**
 * What a laptop is doing about its connections. `Failover` works the state out afresh from the evidence
 * at each review, so any answer from the current node can undo an alarm. Java's `FailoverState` draws the transitions.
 */
export type FailoverState =
  /** No connection is wanted. */
  | "STOPPED"
  /** No node has welcomed the laptop. It dials at least once a second. */
  | "DIALLING"
  /** The current node answers in time. A standby is dialled only in the laptop's turn. */
  | "CALM"
  /** The same, while a better node has yet to answer: one that is recommended, or has part of an upload. */
  | "STEERING"
  /** The current node is a whole timeout late. It is pinged, and a missing standby is dialled at once. */
  | "OVERDUE"
  /** The current node has failed, and the standby stands in for it until the laptop's turn to move. */
  | "COVERED"
  /** The current node has failed. The laptop moves as soon as a standby answers. */
  | "LEAVING";

export const hasFailed = (state: FailoverState) => state === "COVERED" || state === "LEAVING";
export const isTroubled = (state: FailoverState) => state === "OVERDUE" || hasFailed(state);
