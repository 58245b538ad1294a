import { EditorView } from "@codemirror/view";
import { SECTIONS, type Story } from "../../laptop";
import { SCROLL_MARGINS, type SectionViews } from "../editor/editor";
import { redraw } from "../editor/unreported-selection";
import type { Notices } from "../notices";
import { throttle } from "../throttle";

const TOPIC = "following";
const GAP_MILLIS = 150;
/** Whatever shows that the user wants the screen back. */
const OWN_MOVES = ["keydown", "beforeinput", "pointerdown", "wheel"];

/**
 * Keeps one colleague's caret on the screen, until the user types, clicks or scrolls in the story.
 * It never moves the user's own caret, and it listens to nothing while nobody is followed.
 */
export class Following {
  readonly #story: Story;
  readonly #views: SectionViews;
  readonly #notices: Notices;
  #current: AbortController | undefined;

  constructor(story: Story, views: SectionViews, notices: Notices) {
    this.#story = story;
    this.#views = views;
    this.#notices = notices;
  }

  start(user: string): void {
    this.#stop();
    this.#current = new AbortController();
    const { signal } = this.#current;
    const keepUp = () => signal.aborted || this.#keepUp(user);
    signal.onabort = this.#story.onPeople(throttle(GAP_MILLIS, keepUp));
    const options = { signal, capture: true, passive: true };
    for (const event of OWN_MOVES) {
      this.#views.body.scrollDOM.addEventListener(event, () => this.#stop(), options);
    }
    addEventListener("keydown", ({ key }) => key === "Escape" && this.#stop(), options);
    keepUp();
  }

  #stop(): void {
    this.#current?.abort();
    this.#notices.set(TOPIC, undefined);
  }

  #keepUp(user: string): void {
    const caret = caretOf(user, this.#story, this.#views);
    this.#notices.set(TOPIC, {
      alarm: false,
      title: `Following ${user}.`,
      detail: caret ? "" : "Waiting for them, or for a connection.",
      actions: { "Stop following": () => this.#stop() },
    });
    if (caret && !this.#isOnScreen(caret)) {
      redraw(caret.view, { effects: EditorView.scrollIntoView(caret.position, { y: "center" }) });
    }
  }

  #isOnScreen({ view, position }: Place): boolean {
    const screen = this.#views.body.scrollDOM.getBoundingClientRect();
    const isDrawn = view.visibleRanges.some(({ from, to }) => from <= position && position <= to);
    const caret = isDrawn ? view.coordsAtPos(position) : null;
    return (
      caret !== null &&
      caret.top >= screen.top + SCROLL_MARGINS.top &&
      caret.bottom <= screen.bottom - SCROLL_MARGINS.bottom
    );
  }
}

interface Place {
  view: EditorView;
  position: number;
}

/** Where a colleague's caret is, in whichever of their windows they used last. O(people). */
export function caretOf(user: string, story: Story, views: SectionViews): Place | undefined {
  const [person] = story
    .people()
    .filter((each) => each.user === user)
    .sort((a, b) => b.movedAtMillis - a.movedAtMillis);
  for (const section of SECTIONS) {
    const position = person && story.section(section).positionOf(person.head);
    if (position !== undefined) return { view: views[section], position };
  }
  return undefined;
}
