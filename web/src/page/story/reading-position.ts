import { EditorView } from "@codemirror/view";
import type { Caret, Story } from "../../laptop";
import { Author } from "../../text";
import { SCROLL_MARGINS } from "../editor/editor";
import { tint } from "../editor/tint";
import { bestHit } from "../search-terms";
import { currentUser } from "../token";
import { takeSearchedWords } from "../urls";
import { type Anchor, recallPlace, rememberPlace } from "./stored-places";

/**
 * Opens a story at the words that were searched for, or else where this browser left it. A place is
 * kept as characters and not as positions, so what others have typed since does not move it.
 */
export function keepReadingPosition(story: Story, view: EditorView): void {
  const searched = takeSearchedWords();
  if (searched === undefined) goBack(story, view);
  else if (!goToHit(searched, view) && !story.live) {
    // The words may be in a part that has yet to arrive. Try again once the story is live, unless
    // the user has moved the caret or scrolled.
    const { selection } = view.state;
    const stop = story.onStatus(() => {
      if (!story.live) return;
      stop();
      if (view.state.selection.eq(selection) && view.scrollDOM.scrollTop === 0)
        goToHit(searched, view);
    });
  }
  const user = currentUser();
  const keep = () => currentUser() === user && leave(story, view);
  addEventListener("pagehide", keep);
  document.addEventListener("visibilitychange", () => document.hidden && keep());
}

/** Says whether the body has any of the words. */
function goToHit(searched: string, view: EditorView): boolean {
  const hit = bestHit(view.state.doc.toString(), searched);
  if (!hit) return false;
  // Set only a caret: the next key would replace a selection, and a sign-off would offer it.
  view.dispatch({
    selection: { anchor: hit.from },
    effects: [EditorView.scrollIntoView(hit.from, { y: "center" }), tint(hit)],
  });
  return true;
}

function goBack(story: Story, view: EditorView): void {
  const place = recallPlace(story.id);
  if (!place) return;
  const [caret, top] = [place.caret, place.top].map((each) => story.positionOf(caretOf(each)));
  view.dispatch({
    selection: caret === undefined ? undefined : { anchor: caret },
    userEvent: "select",
    effects: top ? EditorView.scrollIntoView(top, { y: "start", yMargin: 0 }) : [],
  });
}

function leave(story: Story, view: EditorView): void {
  if (story.isBlank) return;
  const screen = view.scrollDOM.getBoundingClientRect();
  const y = screen.top + SCROLL_MARGINS.top + view.defaultLineHeight / 2;
  const top =
    y < view.documentTop ? 0 : view.posAtCoords({ x: (screen.left + screen.right) / 2, y }, false);
  const anchorAt = (position: number): Anchor => {
    const { left } = story.caretAt(position);
    return left ? [left.author.user, left.author.nonce, left.number] : null;
  };
  const place = {
    story: story.id,
    caret: anchorAt(view.state.selection.main.head),
    top: anchorAt(top),
  };
  rememberPlace(place);
}

function caretOf(anchor: Anchor): Caret {
  return {
    left: anchor ? { author: Author.of(anchor[0], anchor[1]), number: anchor[2] } : undefined,
  };
}
