/**
 * The history does not say which key made a delete, so a figure that is cut and pasted looks like one that
 * is deleted, and pasted from elsewhere. The page knows, and says so in an annotation in the paste's transaction:
 *
 *     pasted ID     the words were copied from this story, where ID was their first character
 *     pasted        they were not
 *
 * Only short words that this tab has also deleted get one. No other paste could take a comment by chance.
 */
import type { Extension, Text } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import {
  type Id,
  type IdRange,
  parseId,
  type ReadonlyReplica,
  type Story,
  spellId,
} from "../../laptop";
import type { Range } from "../anchored-range";
import { aroundEdit } from "../editor/story-binding";

/** Shorter words could well be elsewhere by chance, so unless they were cut they count only at their old place. */
export const DISTINCTIVE_LENGTH = 16;
/** No longer change is read, though it could be short words among spaces. */
const MAX_READ_LENGTH = 200;

const NOTE = /^pasted(?: (.+))?$/s;

/** A cut leaves the tabs and line breaks that a table needs, and a paste may add some. */
export function withoutBreaks(text: string): string {
  return text.replace(/[\t\r\n]/g, "");
}

/** For the body's editor. */
export function pasteNotes(story: Story): Extension {
  const deleted = new Set<string>();
  let clipboard: { words: string; first: Id | undefined } | undefined;
  const wordsIn = (doc: Text, ranges: readonly Range[]) =>
    ranges.reduce((sum, { from, to }) => sum + to - from, 0) > MAX_READ_LENGTH
      ? ""
      : withoutBreaks(ranges.map(({ from, to }) => doc.sliceString(from, to)).join("")).trim();
  const copyOf = (doc: Text, ranges: readonly Range[]) => {
    const words = wordsIn(doc, ranges);
    const range = words === "" ? undefined : ranges.find((each) => wordsIn(doc, [each]) !== "");
    const [letter = ""] = words;
    const at = range && range.from + doc.sliceString(range.from, range.to).indexOf(letter);
    return { words, first: at === undefined ? at : story.caretAt(at + letter.length).left };
  };

  return [
    EditorView.domEventObservers({
      copy(_, { state }) {
        clipboard = copyOf(state.doc, [state.selection.main]);
      },
    }),
    aroundEdit.of((edit) => {
      const [removed, added]: [Range[], Range[]] = [[], []];
      edit.changes.iterChangedRanges((from, to, start, end) => {
        removed.push({ from, to });
        added.push({ from: start, to: end });
      });
      const gone = copyOf(edit.startState.doc, removed);
      if (edit.isUserEvent("delete.cut")) clipboard = gone;
      const isDrop = edit.isUserEvent("move.drop") || edit.isUserEvent("input.drop");
      const words = isDrop || edit.isUserEvent("input.paste") ? wordsIn(edit.newDoc, added) : "";
      const source = isDrop ? gone : clipboard;
      const first = source?.words === words && source.first;
      return {
        before() {},
        after() {
          if (deleted.has(words) && story.hasRoomForMark)
            story.annotate(first ? `pasted ${spellId(first)}` : "pasted", false);
          if (gone.words !== "" && gone.words.length < DISTINCTIVE_LENGTH) deleted.add(gone.words);
        },
      };
    }),
  ];
}

/** Undefined for a transaction with no note, such as an undo or any of release 0.2. */
export function noteOn(
  { history }: ReadonlyReplica,
  { author, from, to }: IdRange,
): { source?: Id } | undefined {
  for (const edit of history.editsOf(author, from, to)) {
    const note = edit.kind === "annotation" && NOTE.exec(edit.body);
    if (!note) continue;
    try {
      return { source: parseId(note[1]) };
    } catch {
      return {};
    }
  }
  return undefined;
}
