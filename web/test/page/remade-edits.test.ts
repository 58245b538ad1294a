import { expect, test } from "vitest";
import { Rebase } from "../../src/laptop/rebase";
import { typing } from "../../src/page/review/edit-effects";
import { Author } from "../../src/text";
import { Reviewer } from "./support/reviewer";

const SUCCESSOR = Author.of("ana", "0000000000000002");

function withDraft(draft: string) {
  const desk = new Reviewer("desk");
  desk.splice(0, 0, draft);
  return { desk, ana: new Reviewer("ana").receive(desk) };
}

const marksOf = (laptop: Reviewer) => new Reviewer("reader").receive(laptop).marked();

/** Has Ana say that her next `steps` are made unaware of all that `others` have typed. */
function claim(ana: Reviewer, others: Reviewer[], steps: number): void {
  const typed = ana.replica.stretches(0, ana.text.length).map((each) => typing(each));
  const unseen = typed.filter(({ author }) => others.some((other) => other.author === author));
  ana.annotations.claimUnseen(unseen, steps, "too-soon");
}

function rebase({ replica, author }: Reviewer): void {
  new Rebase(replica, { author, number: 0 }, new Map([[author, 0]]), SUCCESSOR, 0);
}

test("a clone's edit that is made again still clashes with one that it had not seen", () => {
  const { desk, ana } = withDraft("Talks ended. He said he would go. It rained.");
  ana.rewrite("would[| not]", "It [rained|snowed]");
  ana.receive(new Reviewer("cleo").receive(desk).rewrite("[said|denied]"));

  rebase(ana);

  expect(marksOf(ana)).toEqual(["He denied he would not go."]);
});

test("a clone's edit that is made again still clashes with one that it had not noticed", () => {
  const { desk, ana } = withDraft("Talks ended. He said he would go. It rained.");
  const cleo = new Reviewer("cleo").receive(desk).rewrite("[said|denied]");
  claim(ana.receive(cleo), [cleo], 4);
  ana.rewrite("would[| not]", "It [rained|snowed]");

  rebase(ana);

  expect(marksOf(ana)).toEqual(["He denied he would not go."]);
});

test("an edit that missed changes to forty sentences marks them all", () => {
  const sentences = Array.from({ length: 40 }, (_, index) => `Poll ${index} is in.`);
  const { desk, ana } = withDraft(`Results. ${sentences.join(" ")}`);
  const cleo = new Reviewer("cleo").receive(desk);
  // Her comments leave gaps between the steps of her changes.
  for (const index of sentences.keys())
    cleo.rewrite(`Poll ${index} is [|not ]`).replica.annotate(cleo.author, false, "A comment");
  claim(ana.receive(cleo), [cleo], 40 * "PollCount".length);

  for (const index of sentences.keys()) {
    ana.splice(ana.text.indexOf(`Poll ${index} `), "Poll".length, "Count");
  }

  expect(marksOf(ana).join(" ").match(/Count/g)).toHaveLength(40);
});

test.each([false, true])(
  "an edit that missed changes by seventeen people marks them all",
  (isClone) => {
    const polls = Array.from({ length: 17 }, (_, index) => `Poll ${index} is `);
    const { desk, ana } = withDraft(`Results. ${polls.join("in. ")}in.`);
    const others: Reviewer[] = [];
    for (const [index, poll] of polls.entries())
      others.push(
        new Reviewer(`stringer${index}`).receive(desk, ...others).rewrite(`${poll}[|not ]`),
      );
    claim(ana.receive(...others), others, 17 * "PollCount".length);

    for (const poll of polls) ana.splice(ana.text.indexOf(poll), "Poll".length, "Count");
    if (isClone) rebase(ana);

    expect(marksOf(ana).join(" ").match(/Count/g)).toHaveLength(17);
  },
);

test("the claim that a cloned Java laptop writes marks its sentence", () => {
  const { ana } = withDraft("He said he would go. It rained.");
  ana.replica.insert(Author.of("cleo", "0000000000000001"), "He ".length, "never ", 0);
  const claim =
    '{"unseen":[["cleo","0000000000000001",0,6]],"more":false,"steps":4,"reason":"too-soon"}';

  ana.replica.annotate(SUCCESSOR, false, claim);
  ana.replica.insert(SUCCESSOR, "He never said he would".length, " not", 0);

  expect(marksOf(ana)).toEqual(["He never said he would not go."]);
});
