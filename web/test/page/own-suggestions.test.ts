import fc from "fast-check";
import { describe, expect, test } from "vitest";
import { decodeComment, encodeComment, type Id } from "../../src/laptop";
import type { Range } from "../../src/page/anchored-range";
import type { Thread } from "../../src/page/comments/thread";
import { Threads } from "../../src/page/comments/threads";
import { type Action, OwnSuggestions } from "../../src/page/suggestions/own-suggestions";
import { changesOf, passageOf } from "../../src/page/suggestions/suggested-change";
import { Author, Replica } from "../../src/text";
import { knownBug } from "../known-bug";
import { lacking } from "../text/support/random-writers";
import { Screen } from "./support/screen";

const DRAFT = "He is guilty police say";
const RUNS = Number(process.env.RUNS ?? 600);

type Edit = Range & { text: string };

/** A change to the draft, written as the text before it and then [what goes|what comes]. */
function change(spelled: string): Edit {
  const [before = "", old = "", text = ""] = spelled.split(/[[|\]]/);
  const from = DRAFT.indexOf(before + old) + before.length;
  return { from, to: from + old.length, text };
}

/** @param edits in order */
function applied(text: string, edits: readonly Edit[]): string {
  return edits.reduceRight(
    (all, each) => all.slice(0, each.from) + each.text + all.slice(each.to),
    text,
  );
}

class Person extends Screen {
  readonly threads = new Threads(this.story);
  readonly own: OwnSuggestions;
  /** Each answer that overtook them, of which they were told. */
  readonly told: string[] = [];
  #acceptances = 0;

  constructor(
    readonly user: string,
    nonce?: string,
  ) {
    super(user, undefined, nonce);
    this.own = new OwnSuggestions(this.story, user);
  }

  get open(): Thread[] {
    this.threads.read(Infinity);
    return this.threads.inTurn("open");
  }

  get wanted(): string {
    return this.own.proposal(this.state.doc).doc.toString();
  }

  /** Of each open suggestion, what accepting it would do. */
  get acceptable(): Edit[][] {
    return this.open
      .map(({ parts }) => changesOf(this.story, parts) ?? [])
      .filter((changes) => changes.length > 0)
      .map((changes) => changes.map(({ from, to, text }) => ({ from, to, text })));
  }

  /** Replaces ranges of the text as the user wants it, which are in order. */
  edit(edits: readonly Edit[], how: Partial<Action> = {}, caret = -1): void {
    const old = this.own.proposal(this.state.doc);
    const next = edits.reduceRight(
      (all, each) => all.edited(each, each.text, {}, {}).proposal,
      old,
    );
    this.own.write({ old, next, isKey: false, ...how }, this.state.doc, caret, 0);
  }

  suggest(spelled: string, how?: Partial<Action>, isDraft = false): void {
    const [{ from, to, text }, proposal] = [change(spelled), this.own.proposal(this.state.doc)];
    const [start, end] = [from, to].map((at) => proposal.wanted(at, 1)) as [number, number];
    this.edit([{ from: start, to: end, text }], how, isDraft ? to : -1);
  }

  /** As a node does, with what this person has. */
  accept(thread: Thread): void {
    const changes = changesOf(this.story, thread.parts) ?? expect.fail("It cannot be accepted.");
    const author = Author.of(this.user, String(++this.#acceptances).padStart(16, "a"));
    const replica = new Replica();
    for (const edit of lacking(replica, this.replica)) replica.apply(edit);
    for (const { from, to, text } of changes.toReversed()) {
      if (from < to) replica.delete(author, from, to, 0);
      if (text) replica.insert(author, from, text, 0);
    }
    const [{ id }, wording] = [thread, thread.wording?.id];
    const claim = encodeComment({ kind: "accept", atMillis: 0, thread: id, wording, seen: 0 });
    replica.annotate(author, false, claim);
    this.receive({ replica });
  }

  hear(other: Person): this {
    this.receive(other);
    for (const { message, verb } of this.own.followAnswers(this.state.doc).overtaken)
      this.told.push(`${message.user} ${verb}`);
    return this;
  }
}

function desk(text = DRAFT) {
  const [dev, ana] = [new Person("dev"), new Person("ana")];
  dev.dispatch({ changes: { from: 0, insert: text } });
  const meet = () => {
    dev.hear(ana);
    ana.hear(dev);
  };
  /** The suggestion that Ana now sees first. */
  const offered = () => ana.hear(dev).open[0] as Thread;
  return { dev, ana, meet, offered };
}

test.each([
  ["[g|G]", "guilty[|,]", ["[guilty|Guilty,]"]],
  ["[guilty|liable]", "is [|not ]", ["[guilty|not liable]"]],
  ["[guilty|liable]", "[is guilty|left]", ["[is guilty|left]"]],
  ["[guilty|liable]", "[police|judges]", ["[police|judges]", "[guilty|liable]"]],
])("%s and then %s make %s, which Undo and Redo reverse", (first, second, both) => {
  const { dev } = desk();
  dev.suggest(first);
  dev.suggest(second);
  expect(dev.acceptable).toEqual(both.map((each) => [change(each)]));

  dev.own.reverse("undo", 1);
  expect(dev.acceptable).toEqual([[change(first)]]);
  dev.own.reverse("undo", 2);
  expect(dev.acceptable).toEqual([]);
  dev.own.reverse("redo", 3);
  dev.own.reverse("redo", 4);
  expect(dev.acceptable).toEqual(both.map((each) => [change(each)]));
});

test.each([
  ["is [|not ]", "is [|yet ]", "He is not ".length, "yet "],
  ["say[| now]", "say[|.]", `${DRAFT} now`.length, "."],
])(
  "if %s is accepted while its writer goes on with %s, only the rest is suggested, and he is told once",
  (first, next, at, text) => {
    const { dev, ana, meet, offered } = desk();
    dev.suggest(first, {}, true);
    const early = offered();
    dev.suggest(next, {}, true);
    expect(dev.own.isDraftAnswered).toBe(false);

    ana.accept(early);
    meet();

    expect(dev.own.isDraftAnswered).toBe(true);
    expect(ana.acceptable).toEqual([[{ from: at, to: at, text }]]);
    expect(dev.told).toEqual(["ana accepted"]);
    expect(new Person("dev", "1".repeat(16)).hear(dev).told, "after a reload").toEqual([]);
  },
);

test("nor can accepted words be accepted again at the end of the story, as part of the finished suggestion", () => {
  const { dev, ana, meet, offered } = desk();
  dev.suggest("say[| now]", {}, true);
  const early = offered();
  dev.suggest("say[|.]");

  ana.accept(early);
  expect(ana.hear(dev).acceptable, "while its writer is away").toEqual([]);
  meet();
  ana.accept(offered());

  expect(ana.text).toBe(`${DRAFT} now.`);
  expect(ana.open).toEqual([]);
});

test("a writer who was away is told that what he had withdrawn was accepted", () => {
  const { dev, ana, offered } = desk();
  dev.suggest("is [|not ]");
  const thread = offered();
  dev.own.reverse("undo", 1);
  ana.accept(thread);

  const reopened = new Person("dev", "1".repeat(16)).hear(ana.hear(dev));

  expect(reopened.told).toEqual(["ana accepted"]);
  expect(ana.hear(reopened).open).toEqual([]);
  expect(thread.accepted?.user).toBe("ana");
});

test("if two laptops of one writer reword a suggestion at once, neither wording is hidden", () => {
  const { dev, ana } = desk();
  dev.suggest("say[| a]");
  const phone = new Person("dev", "1".repeat(16)).hear(dev);
  dev.suggest("say[|b]");
  phone.suggest("say[|c]");

  const [thread] = ana.hear(dev).hear(phone).open;

  const wordings = [thread?.wording, ...(thread?.wordings.rivals ?? [])];
  expect(wordings.map((each) => each?.parts[0]?.text).sort()).toEqual([" ab", " ac"]);
});

test("nobody else can reword a suggestion", () => {
  const { dev, ana, offered } = desk();
  dev.suggest("is [|not ]");
  const { passage, replaces } = passageOf(dev.story, dev.state.doc, change("is [|]"));

  ana.threads.reword(offered(), [ana.threads.addPart("very ", passage, replaces)], []);

  expect(dev.hear(ana).acceptable).toEqual([[change("is [|not ]")]]);
});

describe("a suggestion that release 0.3 stored", () => {
  /** It made each key a thread of its own, and withdrew the one before. */
  function stored() {
    const made = desk();
    const { dev } = made;
    const start = (text: string) => {
      const { passage, replaces } = passageOf(dev.story, dev.state.doc, change("is [|]"));
      dev.story.annotate(
        encodeComment({
          kind: "start",
          atMillis: 1,
          text,
          passage,
          replaces: { ...replaces, saw: [] },
        }),
        false,
      );
      return dev.story.annotations.at(-1) as Id;
    };
    const early = start("no");
    const shown = made.offered();
    start("not ");
    dev.threads.resolve({ id: early }, 0);
    return { ...made, shown };
  }

  test("is its writer's to reword, and keeps its replies", () => {
    const { dev, ana, meet, offered } = stored();
    const thread = offered();
    ana.threads.reply(thread, 0, "Sure?");
    meet();

    dev.suggest("is [|yet ]");

    expect(offered()).toBe(thread);
    expect(thread.replyCount).toBe(1);
    expect(ana.acceptable).toEqual([[change("is [|not yet ]")]]);
  });

  test("leaves only its rest if an earlier key of it was accepted", () => {
    const { ana, meet, shown, offered } = stored();

    ana.accept(shown);
    meet();
    ana.accept(offered());

    expect(ana.text).toBe("He is not guilty police say");
  });
});

const STEPS = [
  "key",
  "key",
  "key",
  "paste",
  "replace all",
  "move",
  "undo",
  "reply",
  "accept",
  "reject",
  "meet",
  "meet",
] as const;

/** Dev's text as the same actions would have left it with Suggest off, and what the rules say of his suggestions. */
class Model {
  wanted: string;
  /** The text before each step that Undo could take back. */
  readonly earlier: string[] = [];
  isTyping = false;

  constructor(text: string) {
    this.wanted = text;
  }

  edit(edits: readonly Edit[], isKey: boolean): void {
    if (!(isKey && this.isTyping)) this.earlier.push(this.wanted);
    this.wanted = applied(this.wanted, edits);
    this.isTyping = isKey;
  }
}

test("whatever a writer and a colleague do, online or off, his suggestions stay what he wants, and are accepted whole", () => {
  const step = fc.record({
    what: fc.constantFrom(...STEPS),
    at: fc.nat(100),
    cut: fc.nat(4),
    text: fc.string({ unit: fc.constantFrom("a", "s", " ", "\n", "😀"), maxLength: 3 }),
    choice: fc.nat(100),
  });
  const property = fc.property(fc.array(step, { maxLength: 14, size: "max" }), (steps) => {
    const { dev, ana } = desk(`${DRAFT} as his case is heard`);
    const model = new Model(dev.text);
    /** What Ana has done, and Dev has yet to hear of. */
    let unheard: { verb: string; thread: Thread; wording: unknown }[] = [];
    const replied = new Set<Thread>();
    const position = (drawn: number, text = model.wanted) =>
      [...text].slice(0, drawn % ([...text].length + 1)).join("").length;
    const wordings = () => new Map(dev.open.map((thread) => [thread, thread.wording]));
    const act = (edits: Edit[], how: Partial<Action> = {}) => {
      const before = wordings();
      if (applied(model.wanted, edits) === model.wanted) return [];
      if (!how.isKey) dev.own.enter(undefined);
      dev.edit(edits, how);
      model.edit(edits, !!how.isKey);
      const parts = new Set([...before.values()].flatMap((wording) => wording?.parts ?? []));
      const holders = dev.open.filter((thread) => thread.parts.some((part) => !parts.has(part)));
      expect(holders.length, "suggestions that one action made").toBeLessThanOrEqual(1);
      return holders;
    };
    const meet = () => {
      const answers = unheard.filter(({ verb }) => verb !== "replied");
      const before = {
        text: dev.text,
        wordings: wordings(),
        changes: dev.own.proposal(dev.state.doc).changes,
      };
      const ownOf = ({ thread }: (typeof unheard)[number]) => dev.threads.find(thread.id) as Thread;
      const overtaken = answers.filter((each) => ownOf(each).wording?.key !== each.wording);
      const isStillWanted = (each: (typeof unheard)[number]) =>
        each.verb === "accepted" &&
        changesOf(dev.story, ownOf(each).wordings.find(String(each.wording))?.parts ?? [])?.every(
          ({ from, to }) => before.changes.some((own) => own.from <= from && to <= own.to),
        );
      const mustKeepWanted = answers.every(isStillWanted);
      dev.told.length = 0;
      dev.hear(ana);
      ana.hear(dev);
      expect(dev.told.length, "answers that he was told of").toBe(overtaken.length);
      dev.threads.read(Infinity);
      const rejected = dev.threads.inTurn("resolved").filter(({ accepted }) => !accepted);
      // What he had taken out of an accepted wording is in the story all the same, which he is told.
      if (!mustKeepWanted && overtaken.some(({ verb }) => verb === "accepted"))
        model.wanted = dev.wanted;
      else if (answers.some(({ verb }) => verb === "rejected")) {
        const left = before.changes.filter(
          ({ sources }) =>
            !rejected.includes(dev.threads.find(sources[0]?.thread.id as Id) as Thread),
        );
        model.wanted = applied(before.text, left);
      }
      if (answers.length > 0) model.earlier.length = 0;
      if (unheard.length > 0) {
        model.isTyping = false;
        dev.own.enter(undefined);
      }
      unheard = [];
    };

    for (const { what, at, cut, text, choice } of steps) {
      const from = position(at);
      const to = from + position(cut, model.wanted.slice(from));
      if (what === "key") act([{ from, to, text }], { isKey: true });
      if (what === "paste") act([{ from, to, text }]);
      if (what === "replace all")
        act(
          [...model.wanted.matchAll(/s/g)].map(({ index }) => ({
            from: index,
            to: index + 1,
            text: "z",
          })),
        );
      if (what === "move" && from < to) {
        const words = model.wanted.slice(from, to);
        act([{ from, to, text: "" }], { isCut: true });
        const [completes, there] = [dev.own.takeLastCut(), position(choice)];
        const [holder] = act([{ from: there, to: there, text: words }], { completes });
        const cutLeft = dev.threads.find(completes as Id);
        if (holder && cutLeft?.parts.length) expect(cutLeft, "the cut's suggestion").toBe(holder);
      }
      if (what === "undo" && model.earlier.length > 0) {
        const earlier = model.earlier.pop() as string;
        model.isTyping = false;
        // Keys that left the text as it was may be no step at all.
        if (earlier === model.wanted) model.earlier.length = 0;
        else {
          expect(dev.own.reverse("undo", 0)).toBe(true);
          model.wanted = earlier;
        }
        dev.own.enter(undefined);
      }
      const offers = ana.open.filter(({ parts }) => changesOf(ana.story, parts));
      const thread = offers[choice % offers.length];
      const tell = (verb: string) =>
        thread && unheard.push({ verb, thread, wording: thread.wording?.key });
      if (what === "reply" && thread) {
        ana.threads.reply(thread, thread.replyCount, "Sure?");
        replied.add(thread);
        tell("replied");
      }
      if (what === "reject" && thread) {
        ana.own.reject(thread, thread.replyCount, thread.wording);
        tell("rejected");
      }
      if (what === "accept" && thread) {
        const expected = applied(ana.text, changesOf(ana.story, thread.parts) ?? []);
        ana.accept(thread);
        tell("accepted");
        expect([ana.text, ana.open.includes(thread)]).toEqual([expected, false]);
      }
      if (what === "meet") meet();
      expect(dev.wanted).toBe(model.wanted);
    }

    meet();
    expect(dev.wanted).toBe(model.wanted);
    ana.threads.read(Infinity);
    const isAnswered = (thread: Thread) => thread.acceptances.length + thread.rejections.length > 0;
    expect(
      [...replied].filter((thread) => !isAnswered(thread) && !ana.open.includes(thread)),
    ).toEqual([]);
    for (let left = ana.acceptable.length; left > 0; left--) {
      ana.accept(ana.open.find(({ parts }) => changesOf(ana.story, parts)) as Thread);
    }
    expect(ana.text).toBe(model.wanted);
  });
  fc.assert(property, { numRuns: RUNS });
});

test("accepting every suggestion gives what the same edits give directly, even if an early wording is accepted first", () => {
  const edits = fc.record({
    at: fc.nat(100),
    cut: fc.nat(4),
    text: fc.string({ unit: fc.constantFrom("a", "s", " ", "\n", "😀"), maxLength: 3 }),
  });
  const property = fc.property(fc.array(edits, { maxLength: 5 }), fc.nat(), (all, choice) => {
    const { dev, ana, meet } = desk();
    const direct = [...DRAFT];
    for (const { at, cut, text } of all) {
      const start = at % (direct.length + 1);
      const from = direct.slice(0, start).join("").length;
      dev.edit([{ from, to: from + direct.splice(start, cut, ...text).join("").length, text }]);
    }
    let wanted = direct.join("");
    meet();
    const proposal = dev.own.proposal(dev.state.doc);
    const reworded = proposal.changes[choice % 4];
    if (reworded) {
      const { from, to } = proposal.rangeOf(reworded);
      dev.edit([{ from, to, text: "X" }]);
      wanted = `${wanted.slice(0, from)}X${wanted.slice(to)}`;
      ana.threads.read(Infinity);
      ana.accept(ana.threads.find(reworded.sources[0]?.thread.id as Id) as Thread);
      meet();
    }
    for (let left = ana.open; left.length > 0; left = ana.open)
      ana.accept(left[choice % left.length] as Thread);

    expect(ana.text).toBe(wanted);
  });
  fc.assert(property, { numRuns: 1000 });
});

test("a damaged part or wording throws nothing, and each whole one is read back as it was written", () => {
  const hits = fc.array(fc.tuple(fc.nat(500), fc.constantFrom(...'0129,:"[]{}-e', "")), {
    minLength: 1,
    maxLength: 3,
  });
  const property = fc.property(hits, (all) => {
    const { dev, ana } = desk();
    dev.edit([change("[He|She]"), change("say[|.]")]);
    dev.suggest("say[|.]");
    for (const { body } of [...dev.story.annotations]) {
      expect(encodeComment(decodeComment(body) ?? expect.fail(body))).toBe(body);
      const damaged = all.reduce((text, [drawn, letter]) => {
        const at = drawn % text.length;
        return text.slice(0, at) + letter + text.slice(at + 1);
      }, body);
      dev.story.annotate(damaged, false);
    }

    dev.hear(ana).edit([{ from: 0, to: 0, text: "A" }]);

    expect(dev.wanted).toMatch(/^A/);
    expect(ana.hear(dev).text).toBe(DRAFT);
  });
  fc.assert(property, { numRuns: 300 });
});

/** The bytes of annotations that typing one suggestion stores for each key, in a story with sixteen writers. */
function bytesForEachKey(keys: number): number {
  const { dev } = desk();
  for (let writer = 1; writer < 16; writer++) {
    const other = new Person(`reporter${writer}`).hear(dev);
    other.dispatch({ changes: { from: other.text.length, insert: "." } });
    dev.hear(other);
  }
  for (let key = 0; key < keys; key++) dev.edit([{ from: 6 + key, to: 6 + key, text: "x" }]);
  return dev.story.annotations.reduce((sum, { body }) => sum + body.length, 0) / keys;
}

knownBug("a key of a long suggestion stores little more than one of a short", /each key/, () => {
  expect(bytesForEachKey(2_000), "bytes for each key").toBeLessThan(1.5 * bytesForEachKey(20));
});
