import { Text } from "@codemirror/state";
import fc from "fast-check";
import { expect, test } from "vitest";
import { type Caret, encodeComment, Formatting, type Story } from "../../src/laptop";
import { type Thread, Threads } from "../../src/page/comments/threads";
import { OwnSuggestions } from "../../src/page/suggestions/own-suggestions";
import { changeOf } from "../../src/page/suggestions/suggested-change";
import { Author, Replica } from "../../src/text";
import { knownBug } from "../known-bug";

const DRAFT = "He is guilty police say";

/** A change to the draft, written as the text before it and then [what goes|what comes]. */
function change(spelled: string) {
  const [before = "", old = "", text = ""] = spelled.split(/[[|\]]/);
  const from = DRAFT.indexOf(before + old) + before.length;
  return { from, to: from + old.length, text };
}

function desk() {
  const replica = new Replica();
  const dev = Author.of("dev", "0".repeat(16));
  replica.insert(dev, 0, DRAFT, 0);
  const story = {
    replica,
    get annotations() {
      return replica.history.annotations;
    },
    get length() {
      return replica.length;
    },
    formatting: Formatting.of(replica),
    transact: (make: () => void) => make(),
    stretches: (from: number, to: number) => replica.stretches(from, to),
    annotate: (body: string) => void replica.annotate(dev, false, body),
    caretAt: (position: number) => replica.caretAt(position),
    positionOf: (caret: Caret) => replica.positionOf(caret),
    slice: (from: number, to: number) => replica.text(from, to),
  } as unknown as Story;
  const own = new OwnSuggestions(story, "dev");
  const body = () => Text.of(replica.text().split("\n"));
  const threads = new Threads(story);
  const open = () => {
    threads.read(Infinity);
    return threads.inTurn("open");
  };
  let acceptances = 0;
  /** Replaces a range of the text as the user wants it. */
  const edit = (from: number, to: number, text: string, caret = -1) => {
    const old = own.proposal(body());
    own.write(old, old.edited({ from, to }, text, {}, {}).proposal, body(), caret, 0, false);
  };
  return {
    replica,
    own,
    edit,
    open,
    body,
    suggest(spelled: string, isDraft = false) {
      const [{ from, to, text }, proposal] = [change(spelled), own.proposal(body())];
      edit(
        proposal.wanted(from, 1) as number,
        proposal.wanted(to, 1) as number,
        text,
        isDraft ? to : -1,
      );
    },
    /** As a node does. */
    accept(thread: Thread, beforeItsWriterHears?: () => void) {
      const { from, to, text } = changeOf(story, thread) ?? expect.fail("It cannot be accepted.");
      const ana = Author.of("ana", String(++acceptances).padStart(16, "0"));
      if (from < to) replica.delete(ana, from, to, 0);
      if (text) replica.insert(ana, from, text, 0);
      const claim = encodeComment({ kind: "accept", atMillis: 0, thread: thread.id, seen: 0 });
      replica.annotate(ana, false, claim);
      beforeItsWriterHears?.();
      own.followAcceptances(body());
    },
    acceptable: () => open().flatMap((thread) => changeOf(story, thread) ?? []),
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

test.each([
  ["is [|not ]", "is [|yet ]", "He is not ".length, "yet "],
  ["say[| now]", "say[|.]", `${DRAFT} now`.length, "."],
])(
  "if %s is accepted while its writer goes on with %s, only the rest is suggested",
  (first, next, at, text) => {
    const { own, suggest, open, accept, acceptable } = desk();
    suggest(first, true);
    const early = open()[0] as Thread;
    suggest(next, true);
    expect(own.isDraftAnswered).toBe(false);

    accept(early);

    expect(own.isDraftAnswered).toBe(true);
    expect(acceptable()).toEqual([{ from: at, to: at, text }]);
  },
);

test("nor can accepted words be accepted again at the end of the story, as part of the finished suggestion", () => {
  const { suggest, open, accept, acceptable, body } = desk();
  suggest("say[| now]", true);
  const early = open()[0] as Thread;
  suggest("say[|.]");

  accept(early, () => expect(acceptable(), "while its writer is away").toEqual([]));
  accept(open()[0] as Thread);

  expect(body().toString()).toBe(`${DRAFT} now.`);
  expect(acceptable()).toEqual([]);
});

test("accepting every suggestion gives what the same edits give directly, even if an early form is accepted first", () => {
  const edits = fc.record({
    at: fc.nat(100),
    cut: fc.nat(4),
    text: fc.string({ unit: fc.constantFrom("a", "s", " ", "\n", "😀"), maxLength: 3 }),
  });
  const property = fc.property(fc.array(edits, { maxLength: 5 }), fc.nat(), (all, choice) => {
    const { own, edit, open, accept, body } = desk();
    const direct = [...DRAFT];
    for (const { at, cut, text } of all) {
      const start = at % (direct.length + 1);
      const from = direct.slice(0, start).join("").length;
      edit(from, from + direct.splice(start, cut, ...text).join("").length, text);
    }
    let wanted = direct.join("");
    const proposal = own.proposal(body());
    const reworded = proposal.changes[choice % 4];
    if (reworded) {
      const early = open().find(({ id }) => id.number === reworded.sources[0]?.number) as Thread;
      const { from, to } = proposal.rangeOf(reworded);
      edit(from, to, "X");
      wanted = `${wanted.slice(0, from)}X${wanted.slice(to)}`;
      accept(early);
    }
    for (let left = open(); left.length > 0; left = open())
      accept(left[choice % left.length] as Thread);

    expect(body().toString()).toBe(wanted);
  });
  fc.assert(property, { numRuns: 1000 });
});

/** The bytes of annotations that typing one suggestion stores for each key, in a story with sixteen writers. */
function bytesForEachKey(keys: number): number {
  const { replica, edit } = desk();
  for (let writer = 1; writer < 16; writer++)
    replica.insert(Author.of(`reporter${writer}`, "0".repeat(16)), replica.length, ".", 0);
  for (let key = 0; key < keys; key++) edit(6 + key, 6 + key, "x");
  return replica.history.annotations.reduce((sum, { body }) => sum + body.length, 0) / keys;
}

knownBug("a key of a long suggestion stores little more than one of a short", /each key/, () => {
  expect(bytesForEachKey(2_000), "bytes for each key").toBeLessThan(1.5 * bytesForEachKey(20));
});
