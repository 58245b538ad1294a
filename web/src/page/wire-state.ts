import { element } from "./element";

/** What customers have been told to do with an item. */
export type WireState = "embargoed" | "released" | "held" | "killed";

/** The gravest first. */
export const STATE_LABELS: Record<WireState, string> = {
  killed: "Killed",
  held: "Held",
  embargoed: "Embargoed",
  released: "Released",
};

/** A tag for each state that one of a story's items is in, as the story and the story list show them. */
export function stateTags(states: readonly WireState[], hasUnsentChanges = false): HTMLElement[] {
  return Object.entries(STATE_LABELS)
    .filter(([state]) => states.includes(state as WireState))
    .map(([state, label]) => element("span", { class: `wire-state ${state}` }, label))
    .concat(
      hasUnsentChanges ? element("span", { class: "story-state unsent" }, "Unsent changes") : [],
    );
}
