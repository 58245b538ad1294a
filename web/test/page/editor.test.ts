import { EditorState, Text } from "@codemirror/state";
import fc from "fast-check";
import { expect, test } from "vitest";
import { composed } from "../../src/page/editor/binding";
import { wordCount } from "../../src/page/editor/word-count";

const prose = fc.string({ unit: fc.constantFrom("a", "b", " ", "\n", "\r"), maxLength: 8 });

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
      expect(changed.field(wordCount)).toBe(after.match(/\S+/g)?.length ?? 0);
    }),
    { numRuns: 2_000 },
  );
});
