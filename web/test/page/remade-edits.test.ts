import { expect, test } from "vitest";
import { Author } from "../../src/text";
import { rebaseInPlace } from "../laptop/support/rebase";
import { Reviewer } from "./support/reviewer";

const SUCCESSOR = Author.of("ana", "0000000000000002");

function withDraft(draft: string) {
  const desk = new Reviewer("desk");
  desk.splice(0, 0, draft);
  return { desk, ana: new Reviewer("ana").receive(desk) };
}

const cardsOf = (laptop: Reviewer) => new Reviewer("reader").receive(laptop).flagged();

function rebase({ replica, author }: Reviewer): void {
  rebaseInPlace(replica, { author, number: 0 }, new Map([[author, 0]]), SUCCESSOR, 0);
}

test("a clone's edit that is made again still clashes with one that it had not seen", () => {
  const { desk, ana } = withDraft("Talks ended. He said he would go. It rained.");
  ana.rewrite("would[| not]", "It [rained|snowed]");
  ana.receive(new Reviewer("cleo").receive(desk).rewrite("[said|denied]"));

  rebase(ana);

  expect(cardsOf(ana)).toEqual(["He denied he would not go."]);
});

test("a clone's edit that is made again still clashes with one that it had not noticed", () => {
  const { desk, ana } = withDraft("Talks ended. He said he would go. It rained.");
  const cleo = new Reviewer("cleo").receive(desk).rewrite("[said|denied]");
  ana.receive(cleo).claim([cleo], 4);
  ana.rewrite("would[| not]", "It [rained|snowed]");

  rebase(ana);

  expect(cardsOf(ana)).toEqual(["He denied he would not go."]);
});

test("an edit that missed changes to forty sentences has a card on each", () => {
  const sentences = Array.from({ length: 40 }, (_, index) => `Poll ${index} is in.`);
  const { desk, ana } = withDraft(`Results. ${sentences.join(" ")}`);
  const cleo = new Reviewer("cleo").receive(desk);
  // Her comments leave gaps between the steps of her changes.
  for (const index of sentences.keys())
    cleo.rewrite(`Poll ${index} is [|not ]`).replica.annotate(cleo.author, false, "A comment");
  ana.receive(cleo).claim([cleo], 40 * "PollCount".length);

  for (const index of sentences.keys()) {
    ana.splice(ana.text.indexOf(`Poll ${index} `), "Poll".length, "Count");
  }

  expect(cardsOf(ana).join(" ").match(/Count/g)).toHaveLength(40);
});

test.each([false, true])(
  "an edit that missed changes by seventeen people has a card on each",
  (isClone) => {
    const polls = Array.from({ length: 17 }, (_, index) => `Poll ${index} is `);
    const { desk, ana } = withDraft(`Results. ${polls.join("in. ")}in.`);
    const others: Reviewer[] = [];
    for (const [index, poll] of polls.entries())
      others.push(
        new Reviewer(`stringer${index}`).receive(desk, ...others).rewrite(`${poll}[|not ]`),
      );
    ana.receive(...others).claim(others, 17 * "PollCount".length);

    for (const poll of polls) ana.splice(ana.text.indexOf(poll), "Poll".length, "Count");
    if (isClone) rebase(ana);

    expect(cardsOf(ana).join(" ").match(/Count/g)).toHaveLength(17);
  },
);

test("the claim that a cloned Java laptop writes opens a card", () => {
  const { ana } = withDraft("He said he would go. It rained.");
  ana.replica.insert(Author.of("cleo", "0000000000000001"), "He ".length, "never ", 0);
  const claim =
    '{"unseen":[["cleo","0000000000000001",0,6]],"more":false,"steps":4,"reason":"too-soon"}';

  ana.replica.annotate(SUCCESSOR, false, claim);
  ana.replica.insert(SUCCESSOR, "He never said he would".length, " not", 0);

  expect(cardsOf(ana)).toEqual(["He never said he would not go."]);
});

test("words that release 0.1 made again after a restore have cards, until those are checked", () => {
  const { ana } = withDraft("Talks ended.\nIt rained.");
  for (const [index, key] of [..." He left. She stayed."].entries())
    ana.replica.insert(SUCCESSOR, "Talks ended.".length + index, key, 0);
  expect(ana.flagged()).toEqual([]);

  ana.replica.annotate(SUCCESSOR, false, "remade ");

  expect(ana.flagged()).toEqual(["He left.", "She stayed."]);
  expect(cardsOf(ana.check(true))).toEqual([]);
});
