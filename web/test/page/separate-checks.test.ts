/** Promise 27's "a check covers only the changes that they saw", where two editors each checked a part of one sentence. */
import { expect, test } from "vitest";
import { CARD_STATUSES } from "../../src/page/review/review-annotations";
import { Reviewer } from "./support/reviewer";
import { Writing } from "./support/writing";

const SEED = Number(process.env.SEED);
const TIMES = Number(process.env.TIMES ?? 1);

function storyOf(text: string): Reviewer {
  const first = new Reviewer("first");
  first.splice(0, 0, text);
  return first;
}

/** So many writers, unaware of each other, each make this edit. */
function rivals(story: Reviewer, name: string, count: number, edit: (each: Reviewer) => void) {
  return Array.from({ length: count }, (_, index) => {
    const writer = new Reviewer(`${name}${index}`).receive(story);
    edit(writer);
    return writer;
  });
}

/** The open cards after two editors, unaware of each other, have checked all that each had. */
function openAfterChecksOf(some: Reviewer[], others: Reviewer[]): string[] {
  const eva = new Reviewer("eva").receive(...some).check(true);
  const eli = new Reviewer("eli").receive(...others).check(true);
  return new Reviewer("late").receive(eva, eli).flagged();
}

test.each([8, 9, 12])(
  "two words that %i people each cut, checked apart, have an open card",
  (count) => {
    const story = storyOf("He did not say that he will never resign.");
    const some = rivals(story, "a", count, (each) => each.rewrite("did [not |]"));
    const others = rivals(story, "b", count, (each) => each.rewrite("will [never |]"));

    expect(openAfterChecksOf(some, others)).toEqual(["He did say that he will resign."]);
  },
);

test.each([8, 10, 12])(
  "changes on both sides of a word that %i people backspaced, checked apart, have an open card",
  (count) => {
    const story = storyOf("The minister said today that he will resign.");
    const crowd = rivals(story, "c", count, (each) => {
      for (let key = 1; key <= 6; key++)
        each.splice("The minister said today ".length - key, 1, "");
    });
    const ana = new Reviewer("ana").receive(story).rewrite("minister [said|denied]");
    const ben = new Reviewer("ben").receive(story).rewrite("will [|not ]");

    expect(openAfterChecksOf([...crowd, ana], [...crowd, ben])).toEqual([
      "The minister denied that he will not resign.",
    ]);
  },
);

test.each([400, 600])(
  "changes %i characters apart in one sentence, checked apart, have an open card",
  (length) => {
    const story = storyOf(
      `He did not say ${"and so on ".repeat(length / 10)}that he will never resign.`,
    );
    const some = rivals(story, "a", 2, (each) => each.rewrite("did [not |]"));
    const others = rivals(story, "b", 2, (each) => each.rewrite("will [never |]"));

    expect(openAfterChecksOf(some, others)).not.toEqual([]);
  },
);

test("a card whose parts were checked apart is closed by one check of it, first a reporter's and then an editor's", () => {
  const story = storyOf("He did not say that he will never resign.");
  const some = rivals(story, "a", 9, (each) => each.rewrite("did [not |]"));
  const others = rivals(story, "b", 9, (each) => each.rewrite("will [never |]"));
  const eva = new Reviewer("eva").receive(...some).check(true);
  const eli = new Reviewer("eli").receive(...others).check(true);
  const counts = () => CARD_STATUSES.map((status) => eva.cards(status).length);

  eva.receive(eli);
  expect([counts(), eva.underlined().length]).toEqual([[1, 0, 0], 1]);
  eva.receive(new Reviewer("reporter").receive(eva).check(false));
  expect(counts()).toEqual([0, 1, 0]);
  eva.check(true);
  expect(counts()).toEqual([0, 0, 1]);
});

test("two clashes in one sentence, one after the other, stay closed though two editors checked one each", () => {
  const story = storyOf("He did not say that he will never resign.");
  const eva = new Reviewer("eva")
    .receive(...rivals(story, "a", 2, (each) => each.rewrite("did [not |]")))
    .check(true);
  const later = rivals(eva, "b", 2, (each) => each.rewrite("will [never |]"));

  const eli = new Reviewer("eli").receive(...later).check(true);

  expect(CARD_STATUSES.map((status) => eli.cards(status).length)).toEqual([0, 0, 1]);
});

test.each([
  ["not ", "Delete"],
  ["not ", "Backspace"],
  [" not", "Delete"],
  [" not", "Backspace"],
])(
  "after ten people took %j with the %s key and that was checked, a change at either end of the sentence has an open card",
  (cut, key) => {
    const story = storyOf("He did not say that he will resign.");
    const at = story.text.indexOf(cut);
    const crowd = rivals(story, "c", 10, (each) => {
      for (let left = cut.length - 1; left >= 0; left--)
        each.splice(key === "Delete" ? at : at + left, 1, "");
    });
    const eva = new Reviewer("eva").receive(...crowd).check(true);

    for (const word of ["[He|She]", "[resign|stay]"]) {
      const ana = new Reviewer("ana").receive(story).rewrite(word);
      const open = new Reviewer("late").receive(eva, ana).cards();

      expect(
        open.flatMap(({ steps }) => steps.map(({ author }) => author.user)),
        word,
      ).toContain("ana");
    }
  },
);

test("changes 3,000 characters apart in one sentence have an open card, if each end was checked without the other", () => {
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
});

test("wherever two teams change one long sentence, and however much, checks of one team each leave an open card", () => {
  for (let seed = SEED; seed < SEED + 40 * TIMES; seed++) {
    const writing = new Writing(seed);
    const story = storyOf(`It said ${"and so on ".repeat(60 + writing.below(600))}at last.`);
    const team = (name: string) => {
      const spot = 10 + writing.below(story.text.length - 400);
      return rivals(story, name, writing.pick([2, 2, 3, 10]), (each) => {
        const spread = writing.pick([1, 20, 300]);
        for (let edits = writing.pick([1, 1, 12]); edits > 0; edits--)
          each.splice(
            spot + writing.below(spread),
            writing.below(4),
            writing.pick(["k", " ", "and"]),
          );
      });
    };

    expect(openAfterChecksOf(team("a"), team("b")), `seed ${seed}`).not.toEqual([]);
  }
});
