import { type Extension, Facet, Transaction } from "@codemirror/state";
import { type EditorView, type PluginValue, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import type { Story } from "../../laptop";
import { drop } from "../single-press";
import { caretDoubt } from "./lost-caret";
import {
  boxOf,
  followed,
  isSame,
  letterAt,
  type Point,
  ScreenPicture,
  type Sighting,
} from "./screen-picture";
import { beforeEdit, editVeto } from "./story-binding";

/** A press that begins this soon after a change was painted was aimed at the screen before it. */
const REACTION_MILLIS = 500;
/** A press may have been queued for this long, behind other work. */
const KEPT_MILLIS = 5_000;
/** A hand at rest moves the pointer by no more than this. A finger is less exact. */
const SAME_SPOT_PIXELS = { mouse: 4, touch: 24 };
const GONE = "A colleague has just changed the words that you clicked on. Look, and click again.";

interface Painted {
  readonly picture: ScreenPicture;
  /** Until then the user may not have seen what replaced it. */
  untilMillis: number;
  /** Whether the user's own key replaced it, and not a colleague's edit. */
  readonly isBeforeOwnKey: boolean;
}

/** What the user saw at a spot: a letter, an empty editor, or something that is no longer there. */
interface Aim {
  readonly spot: Point;
  seen: Sighting | "anything" | "gone";
}

const beforeRedraw = Facet.define<() => void>();

/** Call this before a redraw that may move the text, if it comes later than the edit that caused it. */
export function rememberScreen(view: EditorView): void {
  for (const listener of view.state.facet(beforeRedraw)) listener();
}

/**
 * A press takes the letter that was painted at its spot a reaction time before it, wherever colleagues' edits
 * have moved that since. So do a sweep and a drop, and the later presses of a double click take the first's.
 *
 * It gives the event the coordinates at which that letter now is, so every handler of presses acts on it with
 * no rule of its own. If the letter has gone, or the browser itself acts on the press, as on a finger's, the press
 * is refused with a notice, and no key is typed until the user has placed the caret.
 */
export function aimedPress(story: Story, onMissed: (what: string, why: string) => void): Extension {
  let presses: Presses | undefined;
  const whyRefused = () => (presses?.isCaretLost ? GONE : undefined);
  return [
    ViewPlugin.define((view) => {
      presses = new Presses(view, story, () => onMissed("Your caret was not placed.", GONE));
      return presses;
    }),
    beforeRedraw.of(() => presses?.beforeRedraw()),
    beforeEdit.of(() => presses?.beforeOwnKey()),
    // A suggested key is no edit, and a change of style is no key.
    caretDoubt.of(whyRefused),
    editVeto.of(whyRefused),
  ];
}

class Presses implements PluginValue {
  isCaretLost = false;
  readonly #view: EditorView;
  readonly #onRefused: () => void;
  readonly #listening = new AbortController();
  /** The oldest first. */
  #painted: Painted[] = [];
  /** That of the gesture which is under way, or was last. */
  #pressed: Aim | undefined;
  #device: keyof typeof SAME_SPOT_PIXELS = "mouse";
  /** Whether a pointer has been pressed since the last key, and so makes any new selection. */
  #gesture: "none" | "taken" | "refused" = "none";
  /** How many pictures are so new that the editor may still be scrolling to keep the text steady. */
  #settling = 0;
  /** Whether an edit has come from elsewhere since the user last moved the text. If not, a redraw is their own doing. */
  #hasArrived = false;
  /** Whether the last key types or moves the caret a little, and so is not meant to scroll. */
  #isStepping = false;

  constructor(view: EditorView, story: Story, onRefused: () => void) {
    this.#view = view;
    this.#onRefused = onRefused;
    const { signal } = this.#listening;
    const on = <T extends keyof WindowEventMap>(type: T, act: (event: WindowEventMap[T]) => void) =>
      addEventListener(type, act, { capture: true, signal, passive: type === "wheel" });
    on("pointerdown", (event) => this.#onPointerDown(event));
    on("pointerup", (event) => this.#device === "touch" && this.#checkUnmoved(event));
    on("contextmenu", (event) => this.#device === "touch" && this.#checkUnmoved(event));
    on("mousedown", (event) => this.#onMouseDown(event));
    on("mousemove", (event) => this.#onMove(event));
    on("mouseup", (event) => this.#onRelease(event));
    on("click", (event) => this.#onRelease(event));
    on("drop", (event) => this.#redirect(this.#aim(event), event) || this.#refuse(event));
    on("keydown", ({ key, ctrlKey, metaKey }) => {
      this.#gesture = "none";
      this.#isStepping = view.hasFocus && !/^(Page|F\d)/.test(key) && !ctrlKey && !metaKey;
      if (this.#isStepping) this.beforeOwnKey();
    });
    on("wheel", () => this.#forget());
    view.scrollDOM.addEventListener("scroll", () => this.#settling > 0 || this.#forget(), {
      signal,
    });
    signal.addEventListener(
      "abort",
      story.onShown(() => {
        this.#hasArrived = true;
        this.#remember();
      }),
    );
  }

  beforeRedraw(): void {
    if (this.#hasArrived) this.#remember();
  }

  /** A key does not show that its user has noticed what has just moved, even if it scrolls to the caret. */
  beforeOwnKey(): void {
    const last = this.#painted.at(-1);
    if (last && performance.now() < last.untilMillis && !last.isBeforeOwnKey) this.#remember(true);
    this.#hasArrived = false;
    if (this.#gesture === "none") this.#pressed = undefined;
  }

  /** Once in a frame at most, since only the screen before the first change was ever painted. */
  #remember(isBeforeOwnKey = false): void {
    const last = this.#painted.at(-1);
    if (
      document.hidden ||
      (last?.untilMillis === Infinity && last.isBeforeOwnKey === isBeforeOwnKey)
    )
      return;
    const painted = {
      picture: new ScreenPicture(this.#view),
      untilMillis: Infinity,
      isBeforeOwnKey,
    };
    const oldestMillis = performance.now() - KEPT_MILLIS;
    this.#painted = [...this.#painted.filter((it) => it.untilMillis > oldestMillis), painted];
    this.#settling++;
    requestAnimationFrame(() => {
      painted.untilMillis = performance.now() + REACTION_MILLIS;
      requestAnimationFrame(() => this.#settling--);
    });
  }

  update({ changes, docChanged, transactions }: ViewUpdate): void {
    const own = transactions.filter((each) => !each.annotation(Transaction.remote));
    if (this.#gesture !== "refused" && own.some((each) => each.selection)) this.isCaretLost = false;
    const isJump = (each: Transaction) =>
      each.scrollIntoView && !each.docChanged && this.#gesture === "none" && !this.#isStepping;
    if (own.some(isJump)) this.#forget();
    if (!docChanged) return;
    const { desc } = changes;
    for (const { picture } of this.#painted) picture.changes.push(desc);
    if (typeof this.#pressed?.seen === "object")
      this.#pressed.seen = followed(this.#pressed.seen, desc) ?? "gone";
  }

  destroy(): void {
    this.#listening.abort();
  }

  /** What the user moves is no surprise. */
  #forget(): void {
    this.#painted = [];
    this.#hasArrived = false;
    if (this.#gesture === "none") this.#pressed = undefined;
  }

  /** A tap's own mouse events come only when the finger lifts. */
  #onPointerDown(event: PointerEvent): void {
    this.#device = event.pointerType === "mouse" ? "mouse" : "touch";
    this.#gesture = "taken";
    this.#isStepping = false;
    if (this.#device === "touch") this.#pressed = this.#aim(event);
  }

  #onMouseDown(event: MouseEvent): void {
    const isMouse = this.#device === "mouse";
    if (isMouse && (event.detail < 2 || !this.#isAtPress(event))) this.#pressed = this.#aim(event);
    // The browser itself puts the caret under a finger, or under a menu.
    if (!isMouse || event.button !== 0) this.#checkUnmoved(event);
    else if (!this.#redirect(this.#pressed, event)) this.#refuse(event);
  }

  #onMove(event: MouseEvent): void {
    if (event.buttons !== 1 || !this.#pressed) return;
    const isStill = this.#isAtPress(event);
    if (!isStill && !this.#pictureBefore(event)?.covers(event)) return;
    // The sweep then ends where it last was.
    if (!this.#redirect(isStill ? this.#pressed : this.#aim(event), event)) drop(event);
  }

  #onRelease(event: MouseEvent): void {
    // The notice may have come under the pointer.
    if (this.#gesture === "refused") drop(event);
    else if (this.#isAtPress(event)) this.#redirect(this.#pressed, event);
    else if (!this.#pressed && event.type === "click") this.#forget();
  }

  #checkUnmoved(event: MouseEvent): void {
    const aim = this.#pressed;
    if (aim && this.#isAtPress(event) && this.#placeOf(aim) !== aim.spot) this.#refuse(event);
  }

  #refuse(event: Event): void {
    drop(event);
    this.#view.focus();
    this.#gesture = "refused";
    this.isCaretLost = true;
    this.#onRefused();
  }

  /** Undefined unless the event is on this editor. */
  #aim(event: MouseEvent): Aim | undefined {
    const spot = { x: event.clientX, y: event.clientY };
    if (!this.#isOnText(event)) return undefined;
    const picture = this.#pictureBefore(event);
    if (!picture) return { spot, seen: letterAt(this.#view, spot) ?? "anything" };
    // Another editor has grown or shrunk, so this one has come under the pointer.
    if (!picture.covers(spot)) return { spot, seen: "gone" };
    return { spot, seen: seenIn(picture, spot) };
  }

  /** What the user's own keys move is no surprise, so a picture is passed over if nothing else moved this spot. */
  #pictureBefore({ timeStamp, clientX: x, clientY: y }: MouseEvent): ScreenPicture | undefined {
    let before: ScreenPicture | undefined;
    for (const { picture, untilMillis, isBeforeOwnKey } of this.#painted) {
      if (timeStamp >= untilMillis) continue;
      if (!isBeforeOwnKey) before ??= picture;
      else if (before && !showSame(before, picture, { x, y })) break;
      else before = undefined;
    }
    return before;
  }

  /** Where a press now takes what was aimed at: the same `spot`, if that has not moved. Undefined if nowhere in sight. */
  #placeOf({ spot, seen }: Aim): Point | undefined {
    if (typeof seen === "string") return seen === "gone" ? undefined : spot;
    const view = this.#view;
    const box = boxOf(view, seen);
    if (!box) return undefined;
    const moved = { x: box.left + seen.within.x, y: box.top + seen.within.y };
    if (Math.hypot(moved.x - spot.x, moved.y - spot.y) < 1) return spot;
    // The blank beside a letter may have filled up, or be left behind by a new wrap.
    const inside = {
      x: Math.max(box.left + 0.5, Math.min(moved.x, box.right - 0.5)),
      y: box.top + box.height / 2,
    };
    const place = isSame(letterAt(view, moved), seen) ? moved : inside;
    const { top, bottom, left, right } = view.scrollDOM.getBoundingClientRect();
    const isInSight = top <= place.y && place.y <= bottom && left <= place.x && place.x <= right;
    return isInSight ? place : undefined;
  }

  /** False if there is nowhere to send the event. */
  #redirect(aim: Aim | undefined, event: MouseEvent): boolean {
    const place = aim && this.#placeOf(aim);
    if (!place || place === aim?.spot) return !aim || !!place;
    const [x, y] = [{ value: place.x }, { value: place.y }];
    const target = { value: this.#view.root.elementFromPoint(place.x, place.y) };
    if (!this.#view.contentDOM.contains(target.value)) return false;
    Object.defineProperties(event, { clientX: x, x, clientY: y, y, target });
    return true;
  }

  #isAtPress({ clientX, clientY }: MouseEvent): boolean {
    const spot = this.#pressed?.spot;
    return (
      !!spot && Math.hypot(spot.x - clientX, spot.y - clientY) <= SAME_SPOT_PIXELS[this.#device]
    );
  }

  #isOnText(event: Event): boolean {
    return event.composedPath().includes(this.#view.contentDOM);
  }
}

/** Where the letter now is that a picture has at a spot. */
function seenIn(picture: ScreenPicture, spot: Point): Aim["seen"] {
  let seen = picture.letterAt(spot);
  if (!seen) return "anything";
  for (const changes of picture.changes) seen &&= followed(seen, changes);
  return seen ?? "gone";
}

function showSame(one: ScreenPicture, other: ScreenPicture, spot: Point): boolean {
  if (!one.covers(spot) || !other.covers(spot)) return one.covers(spot) === other.covers(spot);
  const [a, b] = [seenIn(one, spot), seenIn(other, spot)];
  return typeof a === "string" || typeof b === "string" ? a === b && a !== "gone" : isSame(a, b);
}
