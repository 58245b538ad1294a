import { EditorState, StateField, Text, Transaction } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import fc from "fast-check";
import { expect, onTestFinished, test, vi } from "vitest";
import type { Story } from "../../src/laptop";
import { composed, StoryBinding } from "../../src/page/editor/story-binding";
import { dividerIfDue, myHistory } from "../../src/page/editor/undo";
import { wordCount } from "../../src/page/editor/word-count";
import { redoMine, undoMine } from "./support/whole-undo";

const prose = fc.string({
  unit: fc.constantFrom("a", "b", " ", "\n", "\r", "津", "。"),
  maxLength: 8,
});

/** A text, some changes made to it in turn, and the text that they leave. */
const histories = fc
  .tuple(prose, fc.array(fc.tuple(fc.nat(), fc.nat(3), prose), { maxLength: 20 }))
  .map(([before, drawn]) => {
    let after = before;
    const changes = drawn.map(([anywhere, count, inserted]) => {
      const at = anywhere % (after.length + 1);
      const deleted = Math.min(count, after.length - at);
      after = after.slice(0, at) + inserted + after.slice(at + deleted);
      return { at, deleted, inserted };
    });
    return { before, changes, after };
  });

test("others' changes, shown all at once, give the text and word count of each in turn", () => {
  fc.assert(
    fc.property(histories, ({ before, changes, after }) => {
      const state = EditorState.create({ doc: Text.of(before.split("\n")), extensions: wordCount });

      const changed = state.update({ changes: composed(changes, before.length) }).state;

      expect(changed.doc.toString()).toBe(after);
      expect(changed.field(wordCount)).toBe(after.match(/津|[^\s津。]+/g)?.length ?? 0);
    }),
    { numRuns: 2_000 },
  );
});

test("moves can be undone while others write on another line, and never break the history", () => {
  const PASSAGE = "He was freed.";
  const edit = fc.record({
    at: fc.nat(),
    cuts: fc.boolean(),
    insert: fc.constantFrom("", "a", PASSAGE),
    userEvent: fc.constantFrom("input.paste", "delete.cut", "delete", "input.type.compose"),
  });
  fc.assert(
    fc.property(fc.array(fc.oneof(edit, edit, fc.constantFrom(undoMine, redoMine))), (actions) => {
      let state = EditorState.create({ doc: `Theirs\n${PASSAGE}`, extensions: myHistory });
      const dispatch = (transaction: Transaction) => {
        state = transaction.state.update({
          changes: { from: 0, insert: "b" },
          annotations: [Transaction.remote.of(true), Transaction.addToHistory.of(false)],
        }).state;
      };
      for (const action of [...actions, ...actions.map(() => undoMine)]) {
        if (typeof action === "function") {
          action({ state, dispatch });
          continue;
        }
        const { at, cuts, insert, userEvent } = action;
        const line = state.doc.line(2);
        const found = cuts ? line.text.indexOf(PASSAGE) : -1;
        const from = line.from + (found < 0 ? at % (line.length + 1) : found);
        const to = found < 0 ? from : from + PASSAGE.length;
        dispatch(state.update({ changes: { from, to, insert }, userEvent }));
      }
      expect(state.doc.line(2).text).toBe(PASSAGE);
    }),
    { numRuns: 2_000 },
  );
});

test("after a great deal of others' typing, one undo takes back my last edit and one redo restores it", () => {
  let state = EditorState.create({ doc: "-".repeat(30_000), extensions: myHistory });
  const dispatch = (transaction: Transaction) => {
    state = transaction.state;
  };
  dispatch(state.update({ changes: { from: 100, insert: "mine" } }));
  for (let round = 0; round < 3; round++) {
    const changes = Array.from({ length: 25_000 }, (_, at) => ({ from: 200 + at, insert: "x" }));
    const annotations = [Transaction.remote.of(true), Transaction.addToHistory.of(false)];
    dispatch(state.update({ changes, annotations }));
    const divider = dividerIfDue(state, Date.now() + 1_000);
    expect(divider).toBeDefined();
    dispatch(state.update(divider ?? {}));
  }
  const before = state.doc.toString();

  undoMine({ state, dispatch });
  expect(state.doc.toString() === before.replace("mine", "")).toBe(true);

  redoMine({ state, dispatch });
  expect(state.doc.toString() === before).toBe(true);
});

test("a word that is typed while a great deal of others' typing arrives is undone whole", () => {
  let state = EditorState.create({ doc: "-".repeat(30_000), extensions: myHistory });
  const dispatch = (transaction: Transaction) => {
    state = transaction.state;
  };
  const changes = Array.from({ length: 25_000 }, (_, at) => ({ from: 200 + at, insert: "x" }));
  const annotations = [Transaction.remote.of(true), Transaction.addToHistory.of(false)];
  for (const [at, insert] of [..."w10"].entries()) {
    const time = Transaction.time.of(1_000 + 100 * at);
    const key = { changes: { from: at, insert }, annotations: time, userEvent: "input.type" };
    dispatch(state.update(key));
    if (at === 1) dispatch(state.update({ changes, annotations }));
    const divider = dividerIfDue(state, 1_050 + 100 * at);
    if (divider) dispatch(state.update(divider));
  }

  undoMine({ state, dispatch });

  expect(state.sliceDoc(0, 3)).toBe("---");
});

test("an editor for which no state can be made is hidden, and says so", async () => {
  vi.stubGlobal("reportError", () => {});
  onTestFinished(() => void vi.unstubAllGlobals());
  const fail = () => {
    throw new Error("A staged failure");
  };
  const story = { text: () => "14", caretAt: () => ({}), positionOf: () => 0 } as unknown as Story;
  const view = {
    state: EditorState.create({ doc: "1" }),
    dispatch: fail,
    contentDOM: { style: {} },
  } as unknown as EditorView;
  const onRefused = vi.fn();
  const binding = new StoryBinding(
    story,
    onRefused,
    StateField.define({ create: fail, update: fail }),
  );

  binding.receive([{ at: 1, deleted: 0, inserted: "4" }], view);
  await Promise.resolve();

  expect(view.contentDOM.style.visibility).toBe("hidden");
  expect(onRefused).toHaveBeenCalledWith("The story could not be drawn. Reload the page.");
});
