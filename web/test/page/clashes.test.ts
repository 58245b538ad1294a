import { Text } from "@codemirror/state";
import fc from "fast-check";
import { expect, test } from "vitest";
import { findClashes } from "../../src/page/review/clashes";
import { Survey } from "../../src/page/review/survey";
import { Author, Replica, type SectionChange } from "../../src/text";

/** One person's copy, with the survey that their page would keep of it. */
class Writer {
  readonly replica = new Replica(32);
  seconds = 0;
  readonly #author: Author;
  readonly #story = {
    stretches: this.replica.stretches.bind(this.replica),
    concurrent: this.replica.wereUnaware.bind(this.replica),
    caretAt: this.replica.caretAt.bind(this.replica),
    positionOf: this.replica.positionOf.bind(this.replica),
  };
  readonly survey = new Survey(this.#story, (doc, from, to) => this.clashes(doc, from, to));

  constructor(user: string) {
    this.#author = Author.of(user, "0000000000000001");
  }

  get doc(): Text {
    return Text.of(this.replica.text().split("\n"));
  }

  clashes(doc = this.doc, from = 0, to = doc.length) {
    return findClashes(this.#story, doc, from, to);
  }

  splice(at: number, deleted: number, inserted: string): void {
    if (deleted > 0) this.replica.delete(this.#author, at, at + deleted, this.seconds);
    if (inserted !== "") this.replica.insert(this.#author, at, inserted, this.seconds);
    this.survey.changed(at, at + inserted.length);
  }

  /** Makes an edit that is written as the text before it, then [what goes|what comes]. */
  rewrite(edit: string): void {
    const [, before = "", old = "", wanted = ""] = /^(.*)\[(.*)\|(.*)\]$/s.exec(edit) ?? [];
    this.splice(this.replica.text().indexOf(before + old) + before.length, old.length, wanted);
  }

  receive({ replica: { history } }: Writer): void {
    const changes: SectionChange[] = [];
    const edits = history.lacking((author) => this.replica.history.count(author), 1e9);
    for (const edit of edits) this.replica.apply(edit, changes);
    this.survey.received(changes);
  }

  marked(): string[] {
    const { doc } = this;
    while (!this.survey.finished) this.survey.step(doc);
    return this.survey.between(0, doc.length).map(({ from, to }) => doc.sliceString(from, to));
  }
}

function desk(draft: string): [Writer, Writer] {
  const [ana, ben, cleo] = [new Writer("ana"), new Writer("ben"), new Writer("cleo")];
  cleo.splice(0, 0, draft);
  ana.receive(cleo);
  ben.receive(cleo);
  return [ana, ben];
}

const DRAFT = "He is gilty of thee theft.\nMore follows.";

test.each([
  ["both fix one word", "[gilty|guilty]", "[gilty|innocent]", ["guiltyinnocent"]],
  ["both add the same letter", "g[|u]", "g[|u]", ["guuilty"]],
  ["both add a word, each side of a space", "is[| not]", "is [|not ]", ["is not not gilty"]],
  ["each takes out a different letter", "th[e|]", "the[e|]", ["th"]],
  ["one writes inside what the other cuts", "[is gilty of |]", "is [|not ]", ["not thee"]],
  ["one replaces what the other cuts", "[gilty|guilty]", "[gilty|]", ["guilty"]],
  ["both cut the same word", "[gilty |]", "[gilty |]", []],
  ["they change words far apart", "[He|She]", "[theft|fraud]", []],
  ["each adds a paragraph", "theft.[|\nAna's.]", "theft.[|\nBen's.]", []],
])("when %s", (_, anasEdit, bensEdit, marked) => {
  const [ana, ben] = desk(DRAFT);
  ana.rewrite(anasEdit);
  ben.rewrite(bensEdit);
  expect([...ana.marked(), ...ben.marked()]).toEqual([]);

  ana.receive(ben);
  ben.receive(ana);

  expect(ana.marked()).toEqual(marked);
  expect(ben.marked()).toEqual(marked);
});

test("correcting what I have seen is no clash, even while its author types on", () => {
  const [ana, ben] = desk("Verdict: ");
  ana.rewrite("Verdict: [|gilty on both]");
  ben.receive(ana);
  ana.rewrite("both[| counts]");
  ben.rewrite("g[|u]");

  ana.receive(ben);

  expect(ana.marked()).toEqual([]);
});

test("a slip that was taken back before anyone saw it is no clash", () => {
  const [ana, ben] = desk(DRAFT);
  ana.rewrite("g[|u]");
  ben.rewrite("gilty[|x]");
  ben.rewrite("gilty[x|]");

  ana.receive(ben);

  expect(ana.marked()).toEqual([]);
});

test("finishing a sentence that its author has finished too is a clash", () => {
  const [ana, ben] = desk("");
  ana.rewrite("[|He is ]");
  ben.receive(ana);
  ana.rewrite("is [|guilty]");
  ben.rewrite("is [|cleared]");

  ana.receive(ben);

  expect(ana.marked()).toEqual(["guiltycleared"]);
});

test("a later burst does not count as having seen the rest of one that it saw in part", () => {
  const [ana, ben] = desk(DRAFT);
  ana.rewrite("is [|not]");
  ben.receive(ana);
  ben.rewrite("[follows|to come]");
  ana.rewrite("not[| at all ]");
  ben.seconds += 60;
  ben.rewrite("[gilty|guilty]");

  ana.receive(ben);

  expect(ana.marked()).toEqual(["not at all guilty"]);
});

test("backspacing on into a tunnel clashes with what is typed there meanwhile", () => {
  const [ana, ben] = desk(DRAFT);
  ana.rewrite("gilt[y|]");
  ben.receive(ana);
  ana.rewrite("gil[t|]");
  ben.rewrite("g[|u]");

  ana.receive(ben);

  expect(ana.marked()).toEqual(["guil"]);
});

test("correcting the end of a burst is no clash, though my stamps had named only its start", () => {
  const [ana, ben] = desk(DRAFT);
  ana.rewrite("follows.[| The]");
  ben.receive(ana);
  ben.rewrite("[He|She]");
  ana.rewrite("The[| jury is otu.]");
  ben.receive(ana);
  ben.rewrite("[otu|out]");

  ana.receive(ben);

  expect(ana.marked()).toEqual([]);
});

test("a survey that looks only at what changed marks every clash that a full search finds", () => {
  const words = fc.string({ unit: fc.constantFrom("a", "b", "c", " ", "\n"), maxLength: 70 });
  const steps = fc.array(fc.tuple(fc.boolean(), fc.nat(9), fc.nat(), fc.nat(30), words), {
    maxLength: 120,
    size: "max",
  });
  fc.assert(
    fc.property(steps, (drawn) => {
      const [ana, ben] = desk("The count goes on in the north. ".repeat(30));
      for (const [byAna, kind, anywhere, count, inserted] of drawn) {
        const [one, other] = byAna ? [ana, ben] : [ben, ana];
        const at = anywhere % (one.replica.length + 1);
        if (kind === 0) one.receive(other);
        else if (kind === 1) one.marked();
        else one.splice(at, Math.min(count, one.replica.length - at), inserted);
      }
      ana.receive(ben);
      ana.marked();

      const unmarked = ana.clashes().filter(({ at }) => ana.survey.between(at, at).length === 0);
      expect(unmarked.map(({ at }) => at)).toEqual([]);
      const places = ana.survey.between(0, ana.replica.length);
      expect(places.filter(({ from }, i) => from < (places[i - 1]?.to ?? 0))).toEqual([]);
      expect(places.filter(({ from, to }) => !ana.clashes(ana.doc, from, to).length)).toEqual([]);
    }),
    { numRuns: 300 },
  );
});
