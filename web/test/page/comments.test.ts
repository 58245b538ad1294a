import fc from "fast-check";
import { expect, test } from "vitest";
import {
  type Annotation,
  Author,
  decodeComment,
  encodeComment,
  MAX_COMMENT_LENGTH,
  MAX_QUOTE_LENGTH,
} from "../../src/laptop";
import type { Thread } from "../../src/page/comments/thread";
import { Threads } from "../../src/page/comments/threads";
import { Replica } from "../../src/text";

const USERS = ["ana", "ben", "cleo"];

/** A laptop that has only annotations. */
class Commenter {
  readonly annotations: Annotation[] = [];
  readonly replica = new Replica();
  readonly threads = new Threads(this);

  constructor(readonly author: Author) {}

  annotate(body: string): void {
    this.annotations.push(this.replica.annotate(this.author, false, body));
  }

  receive(annotations: readonly Annotation[]): void {
    this.annotations.push(...annotations.filter((each) => !this.annotations.includes(each)));
  }

  all() {
    this.threads.read(Infinity);
    return [...this.threads.inTurn("open"), ...this.threads.inTurn("resolved")].sort((a, b) =>
      a.comment.key.localeCompare(b.comment.key),
    );
  }
}

test("whatever the order, all agree on threads, and one is resolved only by who saw all of it", () => {
  const act = fc.constantFrom("start", "reply", "reply", "resolve", "hear", "hear");
  const steps = fc.array(fc.tuple(act, fc.nat(2), fc.nat(2)), { maxLength: 40, size: "max" });
  fc.assert(
    fc.property(steps, (script) => {
      const laptops = USERS.map((user) => new Commenter(Author.of(user, "0".repeat(16))));
      const seenByResolvers = new Set<string>();
      const summary = ({ comment, replies }: ReturnType<Commenter["all"]>[number]) =>
        [comment, ...replies].map(({ key }) => key).join();
      for (const [act, who, which] of script) {
        const laptop = laptops[who] as Commenter;
        const thread = laptop.all()[which];
        if (act === "start") laptop.threads.start("Source?", undefined);
        if (act === "hear") laptop.receive((laptops[which] as Commenter).annotations);
        if (act === "reply" && thread) laptop.threads.reply(thread, thread.replyCount, "Police.");
        if (act === "resolve" && thread) {
          laptop.threads.resolve(thread, thread.replyCount);
          seenByResolvers.add(summary(thread));
        }
      }

      const everything = laptops.flatMap(({ annotations }) => annotations);
      const [first, ...others] = laptops.map((laptop) => {
        laptop.receive([...new Set(everything)].reverse());
        return laptop.all().map((thread) => [summary(thread), thread.resolved?.key] as const);
      });
      for (const other of others) expect(other).toEqual(first);
      for (const [messages, resolve] of first ?? [])
        expect(resolve !== undefined).toBe(seenByResolvers.has(messages));
    }),
  );
});

/** Ben replies to Ana's comment and resolves it. A restore loses the comment, and she makes it again. */
function remadeComment() {
  const [ana, ben, anaAgain, dan] = ["ana", "ben", "ana", "dan"].map(
    (user, index) => new Commenter(Author.of(user, String(index).repeat(16))),
  ) as [Commenter, Commenter, Commenter, Commenter];
  ana.threads.start("Can we name him?", undefined);
  ben.receive(ana.annotations);
  const thread = ben.all()[0] as Thread;
  ben.threads.reply(thread, 0, "No. There is a court order.");
  ben.threads.resolve(thread, 1);
  anaAgain.threads.start("Can we name him?", undefined);
  // As release 0.1 noted that step 0 of Ana's first author was made again as step 0 of this one.
  anaAgain.annotate("remade AQNhbmEAAAAAAAAAAAABAQA=");
  return {
    lost: ana.annotations,
    bens: ben.annotations.slice(1),
    remade: anaAgain.annotations,
    dan,
  };
}

const saidIn = ({ replies, resolved }: Thread) => [...replies.map(({ text }) => text), !!resolved];

test.each(["before", "after"])("a reply that is back %s its remade comment is shown", (when) => {
  const { bens, remade, dan } = remadeComment();

  for (const annotation of when === "before" ? [...bens, ...remade] : [...remade, ...bens]) {
    dan.receive([annotation]);
    dan.all();
  }

  expect(dan.all().map(saidIn)).toEqual([["No. There is a court order.", true]]);
});

test("a note does not move the replies to a comment that is still there", () => {
  const { lost, bens, remade, dan } = remadeComment();
  dan.receive([...bens, ...remade]);
  dan.all();

  dan.receive(lost);

  expect(dan.all().map(saidIn)).toEqual([["No. There is a court order.", true], [false]]);
});

test("the longest comment fits an annotation, whatever its characters", () => {
  const worst = (length: number) => "\u0001".repeat(length);
  const author = Author.of(worst(128), "f".repeat(16));
  const id = { author, number: 2 ** 28 - 1 };
  const passage = { first: id, last: id, quote: worst(MAX_QUOTE_LENGTH) };
  const event = {
    kind: "start",
    atMillis: 2 ** 50,
    text: worst(MAX_COMMENT_LENGTH),
    passage,
  } as const;

  const { body } = new Replica().annotate(author, false, encodeComment(event));

  expect(decodeComment(body)).toEqual(event);
});

test.each([
  { did: "nothing", at: 11, deleted: 0, typed: "", isTrue: false },
  { did: "other words", at: 11, deleted: 2, typed: "20", isTrue: false },
  { did: "half of the change", at: 11, deleted: 0, typed: "11", isTrue: false },
  { did: "the change elsewhere", at: 3, deleted: 2, typed: "11", isTrue: false },
  { did: "the change", at: 11, deleted: 2, typed: "11", isTrue: true },
])("a claim to have accepted, with $did, counts: $isTrue", ({ at, deleted, typed, isTrue }) => {
  const ana = new Commenter(Author.of("ana", "0".repeat(16)));
  const { replica, author, threads } = ana;
  replica.insert(author, 0, "Of 12 men, 12 died", 0);
  const passage = { first: { author, number: 10 }, last: { author, number: 13 }, quote: " 12 " };
  const thread = threads.reword(
    undefined,
    [threads.addPart("11", passage, { from: 1, to: 3 })],
    [],
  ).id;
  const program = Author.of("ben", "1".repeat(16));
  if (deleted) replica.delete(program, at, at + deleted, 0);
  if (typed) replica.insert(program, at, typed, 0);

  const claim = encodeComment({ kind: "accept", atMillis: 0, thread, seen: 0 });
  // As in a catch-up, where it may come before the suggestion.
  ana.annotations.unshift(replica.annotate(program, false, claim));

  const reader = new Threads(ana);
  reader.read(Infinity);
  expect(reader.startedBy("ana").map(({ resolved }) => resolved?.user)).toEqual([
    isTrue ? "ben" : undefined,
  ]);
});

test.each([
  [1, false],
  [2, true],
  [3, false],
])("a claim that put the new digit at %i counts: %s", (at, isTrue) => {
  const ana = new Commenter(Author.of("ana", "0".repeat(16)));
  const { replica, author, threads } = ana;
  replica.insert(author, 0, " 12 ", 0);
  const id = (number: number) => ({ author, number });
  const passage = { first: id(0), last: id(3), quote: " 12 " };
  const thread = threads.reword(
    undefined,
    [threads.addPart("0", passage, { from: 2, to: 2, left: id(1), right: id(2) })],
    [],
  ).id;
  const program = Author.of("ben", "1".repeat(16));
  replica.insert(program, at, "0", 0);

  const claim = encodeComment({ kind: "accept", atMillis: 0, thread, seen: 0 });
  ana.annotations.push(replica.annotate(program, false, claim));

  expect(ana.all().map(({ resolved }) => resolved?.user)).toEqual([isTrue ? "ben" : undefined]);
});
