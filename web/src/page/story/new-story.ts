import type { Laptop } from "../../laptop";
import { element } from "../element";
import { newStoryId, pushAddress, storyAddress } from "../urls";
import { editorScript } from "./editor-script";

/**
 * Replaces the story list with a new story, and keeps every key from this moment on. A page that is loading
 * gets no keys, so none is loaded, and a hidden box takes them until the editor is there.
 */
export async function startNewStory(laptop: Laptop, idPrefix = ""): Promise<void> {
  const typedAhead = element("textarea", { class: "unseen", "aria-label": "First words" });
  document.body.replaceChildren(typedAhead);
  typedAhead.focus();
  const id = newStoryId(idPrefix);
  pushAddress(storyAddress(id));
  const { showStory } = await editorScript();
  const { body } = await showStory(laptop, await laptop.open(id));
  body.dispatch(body.state.replaceSelection(typedAhead.value.toWellFormed()), {
    userEvent: "input.type",
  });
}
