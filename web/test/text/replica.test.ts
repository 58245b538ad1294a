import fc from "fast-check";
import { expect, test } from "vitest";
import {
  type Author,
  decodeRows,
  type Edit,
  type Id,
  packBatch,
  Replica,
  SECTIONS,
  type SectionChange,
  totalWeight,
} from "../../src/text";
import { NaiveText } from "./support/naive-text";
import {
  AUTHORS,
  Carets,
  codePointsIn,
  lacking,
  type Move,
  moves,
  pages,
  perform,
} from "./support/random-writers";

const RUNS = { numRuns: Number(process.env.RUNS ?? 150) };
const [ANA, , BEN] = AUTHORS as [Author, Author, Author];

/** A replica, with a naive model and an editor's text that must both keep equal to it. */
class Writer {
  readonly replica = new Replica();
  readonly model = new NaiveText();
  readonly shown = { body: "", headline: "", note: "" };

  receive(edits: Edit[]): void {
    for (const edit of edits) {
      const changes: SectionChange[] = [];
      const result = this.replica.apply(edit, changes);
      expect(result.kind).toBe("applied");
      this.model.apply(edit);
      for (const { section, at, deleted, inserted } of changes) {
        const shown = this.shown[section];
        this.shown[section] = shown.slice(0, at) + inserted + shown.slice(at + deleted);
      }
    }
  }

  check(): void {
    this.replica.checkInvariants();
    for (const section of SECTIONS) {
      expect(this.replica.textOf(section)).toBe(this.model.text(section));
      expect(this.replica.textOf(section)).toBe(this.shown[section]);
    }
  }
}

/** Plays the moves, checking each, and then gives everyone everything. */
function play(script: Move[]): { writers: Writer[]; made: Edit[] } {
  const writers = AUTHORS.map(() => new Writer());
  const carets = new Carets();
  const made: Edit[] = [];
  let seconds = 1_800_000_000;
  for (const move of script) {
    if (move.does === "wait") {
      seconds += move.seconds;
      continue;
    }
    const writer = writers[move.who] as Writer;
    const { replica, model } = writer;
    const author = AUTHORS[move.who] as Author;
    if (move.does === "receive") {
      writer.receive(lacking(replica, (writers[move.from] as Writer).replica, move.maxWeight));
    } else if (move.does === "set") {
      made.push(replica.setField(author, "slug", move.text, seconds));
      expect(replica.history.field("slug")?.value).toBe(move.text);
    } else {
      for (const deed of carets.deeds(move, () => codePointsIn(replica, move.section))) {
        const characters = [...writer.shown[deed.section]];
        const edits = perform(replica, author, deed, seconds);
        if ("text" in deed) {
          expect(edits[0]).toMatchObject(model.parentAt(author, deed.section, deed.at));
          characters.splice(deed.at, 0, deed.text);
        } else {
          characters.splice(deed.from, deed.to - deed.from);
        }
        writer.shown[deed.section] = characters.join("");
        for (const edit of edits) model.apply(edit);
        made.push(...edits);
      }
    }
    writer.check();
  }
  for (const to of writers) {
    for (const from of writers) to.receive(lacking(to.replica, from.replica));
    to.check();
  }
  return { writers, made };
}

test("replicas that have the same edits show the text of the naive model, and the same fields", () => {
  fc.assert(
    fc.property(moves, (script) => {
      const replicas = play(script).writers.map(({ replica }) => replica);

      expect(new Set(replicas.map((each) => each.text())).size).toBe(1);
      expect(new Set(replicas.map((each) => each.history.field("slug")?.value)).size).toBe(1);
    }),
    RUNS,
  );
});

test("edits that are loaded as rows leave the history and the text that they would one by one", () => {
  const lamports = ({ history: { causalIndex } }: Replica) =>
    Array.from({ length: causalIndex.count }, (_, burst) => causalIndex.lamport(burst));
  const repeatedAndLost = fc.array(fc.constantFrom(0, 1, 1, 1, 1, 1, 1, 1, 1, 2), {
    maxLength: 200,
    size: "max",
  });
  fc.assert(
    fc.property(moves, fc.integer({ min: 1, max: 60 }), repeatedAndLost, (script, size, copies) => {
      const { made } = play(script);
      const [loaded, applied] = [new Replica(), new Replica()];

      for (const round of [made.flatMap((edit, i) => Array(copies[i] ?? 1).fill(edit)), made]) {
        for (let from = 0; from < round.length; from += size) {
          const page: Edit[] = round.slice(from, from + size);
          const rows = decodeRows(packBatch(page), Infinity);
          const obstacle = page.find((edit) => applied.apply(edit).kind === "missing");
          expect(rows.weight).toBe(totalWeight(page));
          expect(loaded.load(rows)).toEqual(obstacle && applied.apply(obstacle));
        }
      }

      expect(pages(loaded, Infinity)).toEqual(pages(applied, Infinity));
      expect(loaded.history.weight).toBe(applied.history.weight);
      expect(lamports(loaded)).toEqual(lamports(applied));
      for (const section of SECTIONS) expect(loaded.textOf(section)).toBe(applied.textOf(section));
      loaded.checkInvariants();
    }),
    { numRuns: RUNS.numRuns / 3 },
  );
});

test("the text does not depend on how edits are cut, repeated or ordered", () => {
  fc.assert(
    fc.property(moves, fc.integer({ min: 1, max: 100 }), (script, maxWeight) => {
      const { writers, made } = play(script);
      const { replica } = writers[0] as Writer;
      const cut = pages(replica, maxWeight).flat();
      const copy = new Replica();

      let early = [...made, ...cut].sort((a, b) => b.number - a.number);
      for (let before = Infinity; early.length < before; ) {
        before = early.length;
        early = early.filter((edit) => copy.apply(edit).kind === "missing");
      }

      expect(early).toEqual([]);
      expect(copy.text()).toBe(replica.text());
      expect(copy.history.weight).toBe(totalWeight(pages(copy, Infinity).flat()));
    }),
    RUNS,
  );
});

test("a story that is ordered all at once is the same as one ordered edit by edit", () => {
  fc.assert(
    fc.property(moves, fc.nat(), (script, anywhere) => {
      const { made } = play(script);
      const [atOnce, byEdit] = [new Replica(), new Replica()];
      const characters = (replica: Replica) => {
        replica.checkInvariants();
        const stretches = SECTIONS.flatMap((section) => replica.stretches(0, Infinity, section));
        return stretches.flatMap(({ text, typed, deleted }) => {
          const deleters = deleted.map(({ author }) => author.key).sort();
          return [...text].map((_, i) =>
            [typed.author.key, typed.step + i, typed.burst, deleters].join(),
          );
        });
      };
      const firstLook = anywhere % (made.length + 1);

      // What follows the first look is placed by the depths that the one pass worked out.
      for (const part of [made.slice(0, firstLook), made.slice(firstLook)]) {
        for (const edit of part) {
          atOnce.apply(edit);
          byEdit.apply(edit, []);
        }
        expect(characters(atOnce)).toEqual(characters(byEdit));
      }
    }),
    RUNS,
  );
});

test("each stretch says who typed it and who deleted it", () => {
  fc.assert(
    fc.property(moves, (script) => {
      const { replica, model } = play(script).writers[0] as Writer;
      const keys = (authors: Author[]) => authors.map(({ key }) => key);

      const told = replica.stretches(0, replica.length).flatMap(({ at, text, typed, deleted }) => {
        if (deleted.length === 0) expect(replica.text(at, at + text.length)).toBe(text);
        const deleters = keys(deleted.map(({ author }) => author));
        return [...text].map((each, i) =>
          [each, typed.author.key, typed.step + i, deleters].join(),
        );
      });

      const known = model.characters();
      expect(told).toEqual(
        known.map(({ text, id, deleters }) =>
          [text, id?.author.key, id?.number, keys(deleters)].join(),
        ),
      );
    }),
    RUNS,
  );
});

test("two steps are concurrent exactly if no chain of stamps shows one to have had the other", () => {
  fc.assert(
    fc.property(moves, (script) => {
      const { writers, made } = play(script);
      const { replica } = writers[3] as Writer;
      /** For each stamped edit, a vector clock. */
      const clocks = new Map<Edit, Map<Author, number>>();
      const clockAt = ({ author, number }: Id) =>
        [...clocks].findLast(([edit]) => edit.author === author && edit.number <= number)?.[1];
      for (const edit of made.filter(({ stamp }) => stamp)) {
        const clock = new Map(clockAt(edit));
        for (const id of edit.stamp?.saw ?? []) {
          for (const [author, count] of [
            ...(clockAt(id) ?? []),
            [id.author, id.number + 1] as const,
          ]) {
            clock.set(author, Math.max(count, clock.get(author) ?? 0));
          }
        }
        clocks.set(edit, clock);
      }
      const steps = made.flatMap(({ author, number, end }) =>
        [...new Set([number, end - 1])].map((step) => ({
          author,
          step,
          burst: replica.history.logs.of(author).burstOf(step),
          clock: clockAt({ author, number: step }),
        })),
      );
      type Step = (typeof steps)[number];
      const had = (a: Step, b: Step) =>
        a.author === b.author || b.step < (a.clock?.get(b.author) ?? 0);

      const wrong = steps.flatMap((a) =>
        steps.filter((b) => replica.wereUnaware(a, b) !== (!had(a, b) && !had(b, a))),
      );

      expect(wrong).toEqual([]);
    }),
    RUNS,
  );
});

test("a field's value is lost exactly if nobody had it on screen when they set the field", () => {
  const script = fc.array(fc.tuple(fc.nat(3), fc.nat(3), fc.constantFrom("slug", "note", "text")), {
    maxLength: 60,
    size: "max",
  });
  fc.assert(
    fc.property(script, (drawn) => {
      const replicas = AUTHORS.slice(0, 4).map(() => new Replica());
      const receive = (to: Replica, from: Replica) => lacking(to, from).map((e) => to.apply(e));
      const unreplaced = new Set<string | undefined>();
      for (const [turn, [who, from, name]] of drawn.entries()) {
        const [replica, author] = [replicas[who] as Replica, AUTHORS[who] as Author];
        if (from > who) receive(replica, replicas[from] as Replica);
        else if (from < who && name === "text") receive(replica, replicas[from] as Replica);
        else if (name === "text") replica.insert(author, 0, "x", 0);
        else {
          unreplaced.delete(replica.history.field(name)?.value);
          unreplaced.add(replica.setField(author, name, `value ${turn}`, 0).value);
        }
      }

      for (const replica of replicas) {
        for (const other of replicas) receive(replica, other);
        const kept = ["slug", "note"].flatMap((name) => replica.history.field(name)?.value ?? []);
        const lost = replica.lostFieldValues().map(({ value }) => value);
        expect([...kept, ...lost].sort()).toEqual([...unreplaced].sort());
      }
    }),
    RUNS,
  );
});

test("a run stays whole when somebody types after the part of it that they have", () => {
  const [ana, ben] = [new Replica(), new Replica()];
  ben.apply(ana.insert(ANA, 0, "Hel", 0));

  const rest = ana.insert(ANA, 3, "lo", 0);
  ana.apply(ben.insert(BEN, 3, " world", 0));
  ben.apply(rest);

  expect([ana.text(), ben.text()]).toEqual(["Hello world", "Hello world"]);
});

test("a caret sticks to the character on its left, even once that is deleted", () => {
  const replica = new Replica();
  replica.insert(ANA, 0, "a😀b", 0);
  const caret = replica.caretAt(3);

  replica.insert(BEN, 0, "字字", 0);
  expect(replica.positionOf(caret)).toBe(5);
  replica.delete(BEN, 2, 5, 0);
  expect(replica.positionOf(caret)).toBe(2);
  expect(new Replica().positionOf(caret)).toBeUndefined();
});

test("an edit that would leave half of a character is refused, and changes nothing", () => {
  const replica = new Replica();
  replica.insert(ANA, 0, "😀", 0);

  expect(() => replica.insert(ANA, 0, "\ud83d", 0)).toThrow(RangeError);
  expect(() => replica.insert(ANA, 1, "x", 0)).toThrow(RangeError);
  expect(() => replica.insert(ANA, 3, "x", 0)).toThrow(RangeError);
  expect(() => replica.delete(ANA, 0, 1, 0)).toThrow(RangeError);
  expect([replica.text(), replica.history.count(ANA)]).toEqual(["😀", 1]);
});

test("a long story is right after scattered edits that make its index several levels deep", () => {
  const [ana, ben] = [new Replica(), new Replica()];
  let expected = "word ".repeat(20_000);
  ana.insert(ANA, 0, expected, 0);

  for (const [i, drawn] of fc
    .sample(fc.nat(), { numRuns: 20_000, seed: 1, unbiased: true })
    .entries()) {
    const at = drawn % (expected.length - 300);
    const deleted = i % 500 === 0 ? 300 : i % 3;
    if (deleted > 0) ana.delete(BEN, at, at + deleted, i);
    ana.insert(ANA, at, String(i), i);
    expected = expected.slice(0, at) + i + expected.slice(at + deleted);
  }
  for (const edit of lacking(ben, ana)) ben.apply(edit);

  ana.checkInvariants();
  expect([ana.text(), ben.text()]).toEqual([expected, expected]);
});
