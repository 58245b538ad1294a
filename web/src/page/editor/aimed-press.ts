import { type Extension, MapMode, Transaction } from "@codemirror/state";
import { type EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import type { Story } from "../../laptop";
import { editVeto } from "./story-binding";

/** A press that begins this soon after a change was painted was aimed at the screen before it. */
const REACTION_MILLIS = 500;
/** A hand at rest moves the pointer by no more than this. */
const SAME_SPOT_PIXELS = 4;
const GONE = "A colleague has just changed the words that you clicked on. Look, and click again.";

interface Point {
  readonly x: number;
  readonly y: number;
}

/** A character that was under the pointer. */
interface Aim {
  readonly spot: Point;
  /** From the character's top left corner to `spot`. */
  readonly within: Point;
  /** Where it now starts in the text, or null once it is deleted. */
  position: number | null;
  /** Until then the user may not have seen that it has moved. */
  untilMillis: number;
}

/**
 * A press takes the character that its user saw under the resting pointer, wherever colleagues' edits
 * have moved that since. The later presses of a double click take the same one.
 *
 * It gives the event the coordinates at which that character now is, so every handler of presses acts
 * on it with no rule of its own. If the character has gone, the press is dropped, and no key is typed
 * until the user has placed the caret. It measures once in a frame in which edits arrive.
 */
export function aimedPress(story: Story): Extension {
  let isCaretLost = false;
  const plugin = ViewPlugin.define((view) => {
    let pointer: Point | undefined;
    /** The oldest first. */
    let aims: Aim[] = [];
    /** That of the gesture which is under way, or was last. */
    let pressed: Aim | undefined;

    const beforeArrival = () => {
      if (!pointer || aims.at(-1)?.untilMillis === Infinity) return;
      const aim = aimAt(view, pointer);
      // A press that is still queued may be older than now.
      aims = aims.filter(
        ({ untilMillis }) => untilMillis > performance.now() - 10 * REACTION_MILLIS,
      );
      if (!aim) return;
      aims.push(aim);
      requestAnimationFrame(() => {
        aim.untilMillis = performance.now() + REACTION_MILLIS;
      });
    };
    const onPress = (event: MouseEvent) => {
      const spot = pointOf(event);
      if (!isOnText(event)) pressed = undefined;
      else if (event.detail < 2 || !pressed || !isNear(pressed.spot, spot))
        pressed =
          aims.find((it) => event.timeStamp < it.untilMillis && isNear(it.spot, spot)) ??
          aimAt(view, spot);
      if (!pressed || redirect(view, pressed, event)) return;
      event.preventDefault();
      event.stopImmediatePropagation();
      view.focus();
      isCaretLost = true;
    };
    const onMove = (event: MouseEvent) => {
      pointer = isOnText(event) ? pointOf(event) : undefined;
      if (pressed && !isNear(pressed.spot, pointOf(event))) pressed = undefined;
      if (pressed && event.buttons !== 0) redirect(view, pressed, event);
    };
    const onRelease = (event: MouseEvent) => {
      if (pressed && isNear(pressed.spot, pointOf(event))) redirect(view, pressed, event);
    };
    const isOnText = (event: Event) => event.composedPath().includes(view.contentDOM);
    /** What the user moves is no surprise. */
    const forget = () => {
      aims = [];
      pressed = undefined;
    };

    const listening = new AbortController();
    const options = { capture: true, signal: listening.signal };
    addEventListener("mousedown", onPress, options);
    addEventListener("mousemove", onMove, options);
    for (const type of ["mouseup", "click"] as const) addEventListener(type, onRelease, options);
    addEventListener("wheel", forget, { ...options, passive: true });
    const stopListening = story.beforeArrival(beforeArrival);
    return {
      update({ changes, docChanged, transactions }: ViewUpdate) {
        const own = transactions.filter((each) => !each.annotation(Transaction.remote));
        if (own.some((each) => each.selection)) isCaretLost = false;
        if (own.some((each) => each.docChanged || each.scrollIntoView)) forget();
        for (const aim of docChanged ? new Set([...aims, pressed]) : []) {
          if (!aim || aim.position === null) continue;
          const isDeleted = changes.mapPos(aim.position, 1, MapMode.TrackAfter) === null;
          aim.position = isDeleted ? null : changes.mapPos(aim.position + 1, -1) - 1;
        }
      },
      destroy() {
        listening.abort();
        stopListening();
      },
    };
  });
  return [plugin, editVeto.of(() => (isCaretLost ? GONE : undefined))];
}

/** Undefined over blank space, where a press chooses no character. */
function aimAt(view: EditorView, spot: Point): Aim | undefined {
  const boundary = view.posAtCoords(spot);
  for (const position of boundary === null ? [] : [boundary, boundary - 1]) {
    const box = position >= 0 && view.coordsForChar(position);
    if (!box || spot.x < box.left || box.right < spot.x || spot.y < box.top || box.bottom < spot.y)
      continue;
    const within = { x: spot.x - box.left, y: spot.y - box.top };
    return { spot, within, position, untilMillis: Infinity };
  }
  return undefined;
}

/** False if the character is deleted, or out of sight. */
function redirect(view: EditorView, { spot, within, position }: Aim, event: MouseEvent): boolean {
  const box = position !== null && view.coordsForChar(position);
  if (!box) return false;
  const [x, y] = [box.left + within.x, box.top + within.y];
  if (Math.abs(x - spot.x) < 1 && Math.abs(y - spot.y) < 1) return true;
  const screen = view.scrollDOM.getBoundingClientRect();
  if (y < screen.top || screen.bottom < y || x < screen.left || screen.right < x) return false;
  const [atX, atY] = [{ value: x }, { value: y }];
  Object.defineProperties(event, { clientX: atX, x: atX, clientY: atY, y: atY });
  return true;
}

function pointOf({ clientX: x, clientY: y }: MouseEvent): Point {
  return { x, y };
}

function isNear(one: Point, other: Point): boolean {
  return Math.hypot(one.x - other.x, one.y - other.y) <= SAME_SPOT_PIXELS;
}
