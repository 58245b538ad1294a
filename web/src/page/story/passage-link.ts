/**
 * Links to a passage. One names the passage's first and last characters, so it follows them through
 * any edits. It holds none of the words, which may be under embargo.
 */
import { EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { parseId, spellId } from "../../laptop/spelled-id";
import { type AnchoredRange, anchor, locate } from "../anchored-range";
import { tint } from "../editor/tint";
import { iconButton } from "../icons";
import type { Notices } from "../notices";
import { storyAddress } from "../urls";

const TOPIC = "passage";
const COPIED_MILLIS = 4_000;

/** Copies a link to the selection, or else to the paragraph that the caret is in. */
export function copyLinkButton(story: Story, view: EditorView, notices: Notices): HTMLElement {
  let fading: ReturnType<typeof setTimeout> | undefined;
  return iconButton("passage", "Copy a link to this passage", async () => {
    clearTimeout(fading);
    const { main } = view.state.selection;
    const { from, to } = main.empty ? view.state.doc.lineAt(main.head) : main;
    const link = linkTo(story, from, Math.min(Math.max(to, from + 1), story.length));
    try {
      await navigator.clipboard.writeText(link);
      notices.tell(
        TOPIC,
        "Link copied.",
        `It leads to ${main.empty ? "this paragraph" : "the selected words"}.`,
      );
      fading = setTimeout(() => notices.set(TOPIC, undefined), COPIED_MILLIS);
    } catch {
      // Plain HTTP to another machine has no clipboard, and a browser may refuse it.
      notices.tell(TOPIC, "Copy this link:", link);
    }
  });
}

/** Goes to the passage that the address names, as soon as this laptop has it. */
export function followPassageLink(story: Story, view: EditorView, notices: Notices): void {
  const query = new URLSearchParams(location.search);
  if (!query.has("first")) return;
  let ends: AnchoredRange;
  try {
    ends = { first: parseId(query.get("first")), last: parseId(query.get("last")) };
  } catch {
    notices.tell(TOPIC, "This link is damaged.", "Check that all of it was copied.");
    return;
  }
  const find = () => locate(story, ends);
  const tellIfGone = () => {
    const passage = find();
    if (passage && passage.from >= passage.to)
      notices.tell(
        TOPIC,
        "The linked words have been deleted or moved.",
        "This is where they were.",
      );
  };
  const go = () => {
    const passage = find();
    if (passage) show(passage, view);
    notices.set(TOPIC, undefined);
    tellIfGone();
    if (story.live) return;
    // This laptop's copy may be old, and still have them.
    const stop = story.onStatus(() => {
      if (!story.live) return;
      stop();
      tellIfGone();
    });
  };
  if (find()) {
    go();
    return;
  }

  const tellOfWait = () => {
    const detail = story.live
      ? "Nor is it saved. Its writer may be offline, or the link may be damaged."
      : "If the link is sound, it will be shown once you are connected.";
    if (!find()) notices.tell(TOPIC, "The linked passage is not on this laptop yet.", detail);
    if (story.live) stopWaiting();
  };
  const stopWaiting = story.onStatus(tellOfWait);
  tellOfWait();
  // Moving the caret of somebody who is typing would put their next keys in the passage.
  let isAtWork = false;
  for (const event of ["keydown", "beforeinput", "pointerdown"])
    addEventListener(
      event,
      () => {
        isAtWork = true;
      },
      { once: true, capture: true },
    );
  const stop = story.onArrival(() => {
    if (!find()) return;
    stop();
    if (isAtWork)
      notices.tell(TOPIC, "The linked passage has arrived.", "", { actions: { "Show it": go } });
    else go();
  });
}

function linkTo(story: Story, from: number, to: number): string {
  const address = location.origin + storyAddress(story.id);
  // An empty last line has no character of its own, so it goes by the one before it.
  const ends = anchor(story, { from: Math.max(0, Math.min(from, to - 1)), to });
  return ends
    ? `${address}?${new URLSearchParams({ first: spellId(ends.first), last: spellId(ends.last) })}`
    : address;
}

function show({ from, to }: { from: number; to: number }, view: EditorView): void {
  // From now on a reload keeps the reader's place.
  history.replaceState(history.state, "", location.pathname);
  // Set only a caret: the next key would replace a selection, and a sign-off would offer it.
  view.dispatch({
    selection: { anchor: from },
    effects: [
      EditorView.scrollIntoView(from, { y: "center" }),
      ...(from < to ? [tint({ from, to })] : []),
    ],
  });
}
