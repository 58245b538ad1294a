import type { StoryState } from "../laptop";
import { element } from "./element";

export const STORY_STATES: Record<StoryState, string> = {
  draft: "Draft",
  ready: "Ready",
  spiked: "Spiked",
};

/** A story's state, as the story and the story list show it. Most stories are drafts, and get no tag. */
export function stateTag(state: StoryState): HTMLElement | false {
  return (
    state !== "draft" && element("span", { class: `story-state ${state}` }, STORY_STATES[state])
  );
}
