import { type ChangeSet, StateEffect, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";
import type { SignOffContext } from "./sign-off-dialog";
import { type PlacedTake, placeTakes } from "./takes";
import { VersionedText } from "./versioned-text";

/** Comparing is O(story), so it waits for a pause, or for this long while typing goes on. */
const PAUSE_MILLIS = 1_000;
const LONGEST_WAIT_MILLIS = 10_000;

const SAID = { released: "sent", embargoed: "embargoed", held: "held", killed: "killed" };

const show = StateEffect.define<DecorationSet>();
const margins = StateField.define<DecorationSet>({
  create: () => Decoration.none,
  update: (shown, { changes, effects }) =>
    effects.find((it) => it.is(show))?.value ?? shown.map(changes as ChangeSet),
  provide: (field) => EditorView.decorations.from(field),
});

/**
 * Labels the lines on screen that have gone out as takes, and says which now read otherwise. A key
 * only moves the labels and restarts a timer.
 */
export function markTakes({ story, views: { body }, history }: SignOffContext): void {
  let timer: ReturnType<typeof setTimeout> | undefined;
  let dueMillis = Infinity;
  let round = 0;
  let read:
    | { text: VersionedText; takes: PlacedTake[]; isSame: Map<PlacedTake, boolean> }
    | undefined;

  const draw = async () => {
    dueMillis = Infinity;
    const mine = ++round;
    if (!read) {
      const text = new VersionedText(story);
      read = {
        text,
        takes: besideOthers(placeTakes(story, text.text, history.items ?? [])),
        isSame: new Map(),
      };
    }
    const { text, takes, isSame } = read;
    const { doc } = body.state;
    const { from, to } = body.viewport;
    const shown = takes.filter((it) => it.from <= to && it.to >= from);
    const lines = shown.flatMap((take) => {
      const first = doc.lineAt(Math.max(from, take.from)).number;
      const last = doc.lineAt(Math.min(to, Math.max(take.from, take.to - 1))).number;
      return Array.from({ length: last - first + 1 }, (_, index) => ({
        take,
        start: body.state.doc.line(first + index).from,
        isFirst: doc.lineAt(take.from).number === first + index,
      }));
    });
    // Others may type while the hashes are worked out.
    let moved = body.state.changes();
    follow = (changes) => {
      moved = moved.compose(changes);
    };
    for (const take of shown)
      if (!isSame.has(take)) isSame.set(take, await readsAsSent(text, take));
    if (mine !== round) return;
    follow = undefined;
    const labels = [...Map.groupBy(lines, ({ start }) => start)].map(([start, here]) => {
      const words = here
        .filter(({ isFirst }) => isFirst)
        .toSorted((a, b) => a.take.number - b.take.number)
        .map(({ take }) => labelOf(take, isSame.get(take)));
      const isChanged = here.some(({ take }) => !isSame.get(take));
      const isKilled = here.some(({ take }) => take.item.state === "killed" && take.to > take.from);
      return Decoration.line({
        class: isKilled ? "take killed" : isChanged ? "take changed" : "take",
        attributes: words.length > 0 ? { "data-take": words.join("; ") } : {},
      }).range(start);
    });
    body.dispatch({ effects: show.of(Decoration.set(labels, true).map(moved)) });
  };
  let follow: ((changes: ChangeSet) => void) | undefined;
  const drawAfter = (millis: number) => {
    const now = performance.now();
    dueMillis = Math.min(dueMillis, now + LONGEST_WAIT_MILLIS);
    clearTimeout(timer);
    timer = setTimeout(draw, Math.min(millis, dueMillis - now));
  };
  const readAgain = (millis: number) => {
    read = undefined;
    drawAfter(millis);
  };

  const listener = EditorView.updateListener.of(({ docChanged, changes, viewportChanged }) => {
    if (docChanged) {
      follow?.(changes);
      readAgain(PAUSE_MILLIS);
    } else if (viewportChanged && read) drawAfter(0);
  });
  body.dispatch({ effects: StateEffect.appendConfig.of([margins, listener]) });
  let marks = story.formatting.count;
  const onAnyEdit = () => {
    if (!read || marks === story.formatting.count) return;
    marks = story.formatting.count;
    readAgain(PAUSE_MILLIS);
  };
  story.onFields(onAnyEdit);
  story.onArrival(onAnyEdit);
  history.onChange(() => readAgain(0));
  readAgain(0);
}

/** A deleted take is named beside the one before it, since new words may stand where it was. */
function besideOthers(takes: PlacedTake[]): PlacedTake[] {
  let end: number | undefined;
  return takes
    .toSorted((a, b) => a.from - b.from)
    .map((take) => {
      if (take.to > take.from) end = take.to - 1;
      return take.to > take.from || end === undefined ? take : { ...take, from: end, to: end };
    });
}

async function readsAsSent(text: VersionedText, { from, to, item }: PlacedTake): Promise<boolean> {
  const sent = item.lastWords.words;
  const now = await text.words(from, to);
  return now.sha256 === sent?.sha256 && now.htmlSha256 === sent.htmlSha256;
}

function labelOf(
  { number, from, to, item: { state } }: PlacedTake,
  isSame: boolean | undefined,
): string {
  if (isSame) return `Take ${number}, ${SAID[state]}`;
  return `Take ${number}, ${to > from ? "changed" : "deleted"} since ${state === "released" ? "sent" : `signed, ${SAID[state]}`}`;
}
