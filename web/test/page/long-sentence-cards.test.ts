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

test.each(["closed. ", 'closed.") '])(
  "a reach that an unseen paragraph pushes back through the words %j opens no card on the next sentence",
  (ending) => {
    const first = new Reviewer("w").rewrite(`[|The polls have ${ending}Votes are in.]`);
    const ana = new Reviewer("ana").receive(first).rewrite("Votes are [|not ]");
    const paragraph = `Turnout was high. ${"It rained all day. ".repeat(23)}`;
    const ben = new Reviewer("ben").receive(first).rewrite(`${ending}[|${paragraph}]`);

    for (let key = 0; key < 50; key++) {
      ben.splice(ben.text.indexOf(" was ") + 5 + key, 0, "h");

      for (const mostLooks of [() => 0, () => Infinity])
        expect(
          new Reviewer("late", 400, undefined, { mostLooks }).receive(ana, ben).flagged(),
          `key ${key}`,
        ).toEqual([]);
    }
  },
);

test("a busy writer's change meets one that is near for that writer, though a crowd hides it from the other", () => {
  const first = new Reviewer("w").rewrite(`[|${"votes ".repeat(200)}\n]`);
  const crowd = new Reviewer("crowd").receive(first);
  for (let at = 1_100; at > 50; at--) crowd.splice(at, 0, "7");
  const ana = new Reviewer("ana").receive(crowd).rewrite("[|Few ]");
  ana.splice(ana.text.length, 0, "A note. ".repeat(20));
  const ben = new Reviewer("ben").receive(first);
  ben.splice(1_190, 0, "8");
  const follower = new Reviewer("follower").receive(ana);
  follower.cards();

  expect(follower.receive(ben).summary()).toEqual(new Reviewer("late").receive(ben, ana).summary());
  expect(follower.summary().join()).toContain("ana 0-4");
});
