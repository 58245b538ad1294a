import { Text } from "@codemirror/state";
import { expect, test } from "vitest";
import { type Caret, encodeComment, type Id, type Story } from "../../src/laptop";
import { Threads } from "../../src/page/comments/threads";
import { OwnSuggestions } from "../../src/page/suggestions/own-suggestions";
import { changeOf } from "../../src/page/suggestions/suggested-change";
import { Author, Replica } from "../../src/text";

const DRAFT = "He is guilty police say";
const doc = Text.of([DRAFT]);

/** A change to the draft, written as the text before it and then [what goes|what comes]. */
function change(spelled: string) {
  const [before = "", old = "", text = ""] = spelled.split(/[[|\]]/);
  const from = DRAFT.indexOf(before + old) + before.length;
  return { from, to: from + old.length, text };
}

function desk() {
  const replica = new Replica();
  const [dev, ana] = [Author.of("dev", "0".repeat(16)), Author.of("ana", "0".repeat(16))];
  replica.insert(dev, 0, DRAFT, 0);
  const story = {
    replica,
    get annotations() {
      return replica.history.annotations;
    },
    get length() {
      return replica.length;
    },
    annotate: (body: string) => void replica.annotate(dev, false, body),
    caretAt: (position: number) => replica.caretAt(position),
    positionOf: (caret: Caret) => replica.positionOf(caret),
    slice: (from: number, to: number) => replica.text(from, to),
  } as unknown as Story;
  const own = new OwnSuggestions(story, "dev");
  return {
    own,
    suggest: (spelled: string) => own.finish([change(spelled)], doc, 0),
    acceptInsertion(thread: Id, spelled: string) {
      replica.insert(ana, change(spelled).from, change(spelled).text, 0);
      replica.annotate(ana, false, encodeComment({ kind: "accept", atMillis: 0, thread, seen: 0 }));
    },
    acceptable() {
      const threads = new Threads(story);
      threads.read(Infinity);
      return threads.inTurn("open").flatMap((thread) => changeOf(story, thread) ?? []);
    },
  };
}

test.each([
  ["[g|G]", "guilty[|,]", ["[guilty|Guilty,]"]],
  ["[guilty|liable]", "is [|not ]", ["[guilty|not liable]"]],
  ["[guilty|liable]", "[is guilty|left]", ["[is guilty|left]"]],
  ["[guilty|liable]", "[police|judges]", ["[police|judges]", "[guilty|liable]"]],
])("%s and then %s make %s, which Undo and Redo reverse", (first, second, both) => {
  const { own, suggest, acceptable } = desk();
  suggest(first);
  suggest(second);
  expect(acceptable()).toEqual(both.map(change));

  own.reverse("undo", 1);
  expect(acceptable()).toEqual([change(first)]);
  own.reverse("undo", 2);
  expect(acceptable()).toEqual([]);
  own.reverse("redo", 3);
  own.reverse("redo", 4);
  expect(acceptable()).toEqual(both.map(change));
});

test("words that are accepted while their writer goes on typing are not suggested again", () => {
  const { own, acceptInsertion, acceptable } = desk();
  own.saveDraft(change("is [|not ]"), doc);
  const early = own.unfinished as Id;
  own.saveDraft(change("is [|not ye]"), doc);

  acceptInsertion(early, "is [|not ]");

  expect(own.isDraftAnswered).toBe(true);
  const at = "He is not ".length;
  expect(own.restAfterAcceptance(change("is [|not yet ]"))).toEqual({
    from: at,
    to: at,
    text: "yet ",
  });
  expect(acceptable()).toEqual([]);
});

test("nor can they be accepted again at the end of the story, as part of the finished suggestion", () => {
  const { own, acceptInsertion, acceptable } = desk();
  own.saveDraft(change("say[| now]"), doc);
  const early = own.unfinished as Id;
  own.saveDraft(change("say[| now.]"), doc);
  own.finish([], doc, 0);

  acceptInsertion(early, "say[| now]");

  expect(acceptable()).toEqual([]);
});
