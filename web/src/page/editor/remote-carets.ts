import { EditorSelection, type Extension, StateEffect } from "@codemirror/state";
import {
  type EditorView,
  type LayerMarker,
  layer,
  RectangleMarker,
  ViewPlugin,
} from "@codemirror/view";
import type { AttributedText, Caret, Deed, Person, Story } from "../../laptop";
import { element } from "../element";
import { throttle } from "../throttle";
import { inColourOf } from "../user-colours";
import { redraw } from "./unreported-selection";

/** More carets than this would hide the text, so only the most recently moved are drawn. */
const MAX_DRAWN = 24;
const NAMED_MILLIS = 4_000;
const REFRESH_MILLIS = 100;

const refreshed = StateEffect.define<null>();

/**
 * Others' carets and selections, in a layer over the text. The text's own elements are never
 * touched, so input methods, the spelling checker and screen readers do not notice them.
 * Finding who is on screen costs O(1) a caret and O(log n) a selection, ten times a second at most.
 */
export function remoteCarets(story: Story): Extension {
  let onScreen: Person[] = [];

  const watcher = ViewPlugin.define((view) => {
    const refresh = throttle(REFRESH_MILLIS, () => {
      const before = onScreen;
      onScreen = peopleOnScreen(story, view);
      if (before.length + onScreen.length > 0) redraw(view, { effects: refreshed.of(null) });
    });
    story.onPeople(refresh);
    // A name label must fade after 4 s even if nothing else happens.
    setInterval(refresh, 1_000);
    refresh();
    return { update: (update) => void (update.viewportChanged && refresh()) };
  });

  return [
    watcher,
    // A table scrolls sideways by itself, which the editor does not see.
    ViewPlugin.define((view) => {
      const onScroll = () => redraw(view, { effects: refreshed.of(null) });
      view.contentDOM.addEventListener("scroll", onScroll, true);
      return { destroy: () => view.contentDOM.removeEventListener("scroll", onScroll, true) };
    }),
    layer({
      above: true,
      class: "remote-carets",
      update: ({ docChanged, geometryChanged, transactions }) =>
        docChanged ||
        geometryChanged ||
        transactions.some(({ effects }) => effects.some((each) => each.is(refreshed))),
      markers: (view) => onScreen.flatMap((person) => markersOf(person, story, view)),
    }),
  ];
}

function peopleOnScreen(story: Story, view: EditorView): Person[] {
  const isDrawn = drawnCharacters(story, view);
  return story
    .people()
    .filter(({ anchor, head }) => isDrawn(head) || !isSameCharacter(anchor, head))
    .filter((person) => {
      const range = selectionOf(person, story);
      // Everyone starts at 0, so a caret there is only somebody reading.
      if (range === undefined || range.to === 0) return false;
      return view.visibleRanges.some(({ from, to }) => range.from <= to && range.to >= from);
    })
    .sort((a, b) => b.movedAtMillis - a.movedAtMillis)
    .slice(0, MAX_DRAWN)
    .sort((a, b) => (a.key < b.key ? -1 : 1));
}

/**
 * Returns a test for whether a caret is on screen. It compares ids, since finding the positions of
 * a thousand carets would take a whole frame. If the screen hides long rows of deleted pieces,
 * those are not read, and every caret passes.
 */
function drawnCharacters(story: Story, view: EditorView): (anchor: Caret) => boolean {
  let hidesMuch = false;
  const skip = () => {
    hidesMuch = true;
    return true;
  };
  const stretches = view.visibleRanges.flatMap(({ from, to }) => story.stretches(from, to, skip));
  if (hidesMuch) return () => true;
  const byAuthor = new Map<Deed["author"], AttributedText[]>();
  for (const stretch of stretches) {
    const own = byAuthor.get(stretch.typed.author) ?? [];
    own.push(stretch);
    byAuthor.set(stretch.typed.author, own);
  }
  return ({ left }) =>
    left !== undefined &&
    (byAuthor.get(left.author) ?? []).some(
      (stretch) => stretch.typed.step <= left.number && left.number <= stretch.typedLast.step,
    );
}

function isSameCharacter({ left: one }: Caret, { left: other }: Caret): boolean {
  return one?.author === other?.author && one?.number === other?.number;
}

function selectionOf(person: Person, story: Story) {
  const head = story.positionOf(person.head);
  if (head === undefined) return undefined;
  return EditorSelection.range(story.positionOf(person.anchor) ?? head, head);
}

function markersOf(person: Person, story: Story, view: EditorView): LayerMarker[] {
  const range = selectionOf(person, story);
  if (range === undefined) return [];
  const named = Date.now() - person.movedAtMillis < NAMED_MILLIS;
  const caret = EditorSelection.cursor(range.head, -1);
  return [
    ...(range.empty ? [] : RectangleMarker.forRange(view, "", range)).map(
      (box) => new PersonMarker("selection", person.user, box),
    ),
    ...RectangleMarker.forRange(view, "", caret).map(
      (box) => new PersonMarker(named ? "caret named" : "caret", person.user, box),
    ),
  ];
}

class PersonMarker implements LayerMarker {
  constructor(
    readonly kind: string,
    readonly user: string,
    readonly box: RectangleMarker,
  ) {}

  eq(other: PersonMarker): boolean {
    return this.kind === other.kind && this.user === other.user && this.box.eq(other.box);
  }

  draw(): HTMLElement {
    const drawn = element("div");
    this.update(drawn);
    return drawn;
  }

  update(drawn: HTMLElement): boolean {
    const { left, top, width, height } = this.box;
    drawn.className = this.kind;
    drawn.dataset.user = this.user;
    drawn.style.cssText = `translate: ${left}px ${top}px; height: ${height}px`;
    if (width !== null) drawn.style.width = `${width}px`;
    inColourOf(this.user, drawn);
    return true;
  }
}
