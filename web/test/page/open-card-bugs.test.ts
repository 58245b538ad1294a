/** Where promise 27 is known not to hold. */
import { expect } from "vitest";
import { knownBug } from "../known-bug";
import { Reviewer } from "./support/reviewer";

knownBug(
  "changes 3,000 characters apart in one sentence have an open card, if each end was checked without the other",
  /the whole sentence/,
  () => {
    const middle = "and so on ".repeat(300);
    const first = new Reviewer("first").rewrite(`[|He did not say ${middle}he will never resign.]`);
    const editorOf = (name: string, ...edits: string[]) => {
      const writers = edits.map((edit, at) => new Reviewer(name + at).receive(first).rewrite(edit));
      const editor = new Reviewer(name).receive(...writers);
      expect(editor.cards(), "its own end").toHaveLength(1);
      return editor.check(true);
    };
    const eva = editorOf("eva", "did [not |]", "[He|She]");
    const eli = editorOf("eli", "will [never |]", "[resign|go]");

    expect(new Reviewer("late").receive(eva, eli).cards(), "the whole sentence").not.toEqual([]);
  },
);

knownBug("no screen has a needless card after 520 authors who saw nobody", /needless/, () => {
  const lines = Array.from({ length: 520 }, (_, line) => `Line ${line} is `);
  const sentence = `Polls close ${"and so on ".repeat(45)}at ten.`;
  const first = new Reviewer("first").rewrite(`[|${sentence}\n${lines.join("\n")}\nThe end.]`);
  const many = lines.map((line, at) =>
    new Reviewer(`u${at}`).receive(first).rewrite(`${line}[|x]`),
  );
  const ana = new Reviewer("ana").receive(first).rewrite("Polls [|now ]");
  const ben = new Reviewer("ben").receive(ana).rewrite("The [|very ]");
  const cleo = new Reviewer("cleo").receive(ben).rewrite("at [|about ]");

  expect(new Reviewer("early").receive(cleo, ...many).flagged(), "if they came last").toEqual([]);
  expect(new Reviewer("late").receive(...many, cleo).flagged(), "needless cards").toEqual([]);
});
