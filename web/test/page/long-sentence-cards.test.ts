import { expect, test } from "vitest";
import { Reviewer } from "./support/reviewer";

test.each([1, 100])(
  "a change far along a long sentence is in its card, though a nearer one was met first (its writer made %i keys)",
  (keys) => {
    const first = new Reviewer("w").rewrite(`[|${"votes ".repeat(600)}]`);
    const [ana, ben, cleo] = ["ana", "ben", "cleo"].map((user) =>
      new Reviewer(user).receive(first),
    ) as [Reviewer, Reviewer, Reviewer];
    for (let key = 0; key < keys; key++) ana.splice(6 + key, 0, "7");
    ben.receive(ana).splice(ben.text.length - 12, 0, "8");
    cleo.splice(cleo.text.length - 30, 0, "9");
    const follower = new Reviewer("follower");
    for (const writer of [ana, ben, cleo]) follower.receive(writer).cards();

    const fromCleosEnd = new Reviewer("other").receive(cleo, ana, ben).summary();

    expect(fromCleosEnd.join()).toContain("ana");
    expect(follower.summary()).toEqual(fromCleosEnd);
    expect(new Reviewer("late").receive(ana, ben, cleo).summary()).toEqual(fromCleosEnd);
  },
);

test("a card in a long sentence ends in the same place on a screen that opens later", () => {
  const first = new Reviewer("w").rewrite(`[|${"votes ".repeat(600)}]`);
  const [ana, ben] = ["ana", "ben"].map((user) =>
    new Reviewer(user).receive(first).rewrite("votes [|7]"),
  );
  const follower = new Reviewer("follower").receive(ana as Reviewer, ben as Reviewer);
  const [{ to } = { to: 0 }] = follower.cards();

  follower.splice(to - 1, 0, "8");

  const late = new Reviewer("late").receive(follower);
  expect([late.cards().length, follower.cards().length], "the cards").toEqual([1, 1]);
  expect(late.summary(), "its end").toEqual(follower.summary());
});
