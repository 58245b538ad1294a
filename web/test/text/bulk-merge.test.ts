import fc from "fast-check";
import { expect, test } from "vitest";
import {
  type Author,
  BulkMerge,
  type Change,
  packBatch,
  Replica,
  SECTIONS,
  type Section,
} from "../../src/text";
import { Reviewer } from "../page/support/reviewer";
import { beginBulkMerge } from "./support/bulk";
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

const RUNS = { numRuns: Number(process.env.RUNS ?? 100) };
const [ANA, , BEN] = AUTHORS as [Author, Author, Author];

function play(replicas: readonly Replica[], script: readonly Move[]): void {
  const carets = new Carets();
  for (const [seconds, move] of script.entries()) {
    if (move.does === "wait") continue;
    const [replica, author] = [replicas[move.who] as Replica, AUTHORS[move.who] as Author];
    if (move.does === "set") replica.setField(author, "slug", move.text, seconds);
    else if (move.does === "receive") give(replica, replicas[move.from] as Replica, move.maxWeight);
    else
      for (const deed of carets.deeds(move, () => codePointsIn(replica, move.section)))
        perform(replica, author, deed, seconds);
  }
}

function give(to: Replica, from: Replica, maxWeight?: number): Replica {
  for (const edit of lacking(to, from, maxWeight)) to.apply(edit, []);
  return to;
}

/** For each unit of a text, the character that it is part of. */
function unitsOf(replica: Replica, section: Section): string[] {
  return replica.stretches(0, replica.lengthOf(section), section).flatMap((stretch) =>
    Array.from({ length: stretch.length }, (_, offset) => {
      const { author, step } = stretch.typedAt(stretch.at + offset);
      return `${author.key} ${step}`;
    }),
  );
}

function changed(text: string, changes: readonly Change[]): string {
  return changes.reduce(
    (it, { at, deleted, inserted }) => it.slice(0, at) + inserted + it.slice(at + deleted),
    text,
  );
}

/** The first replica merges in bulk all that the others had after `before`, and plays `meanwhile` before it adopts that. */
function scene(before: Move[], meanwhile: Move[], pageWeight: number) {
  const replicas = AUTHORS.map(() => new Replica());
  const replica = replicas[0] as Replica;
  play(replicas, before);
  const cluster = replicas.reduce((all, each) => give(all, each), new Replica());
  const adopt = beginBulkMerge(replica, pages(cluster, pageWeight));
  play(replicas, meanwhile);
  return { replica, adopt, oneByOne: give(give(new Replica(), replica), cluster) };
}

const scenes = fc.tuple(moves, moves, fc.integer({ min: 1, max: 2_000 }));

test("a bulk merge leaves the text, fields and history that its edits would one by one, with those made meanwhile", () => {
  fc.assert(
    fc.property(scenes, (given) => {
      const { replica, adopt, oneByOne } = scene(...given);

      adopt();

      replica.checkInvariants();
      for (const section of SECTIONS)
        expect(unitsOf(replica, section)).toEqual(unitsOf(oneByOne, section));
      expect(replica.history.changesByField()).toEqual(oneByOne.history.changesByField());
      expect(replica.history.version()).toEqual(oneByOne.history.version());
      expect(give(new Replica(), replica).text()).toBe(oneByOne.text());
      expect(replica.insert(ANA, 0, "k", 0).parent).toEqual(oneByOne.insert(ANA, 0, "k", 0).parent);
    }),
    RUNS,
  );
});

test("a bulk merge's changes delete exactly the characters that went, and insert exactly those that came", () => {
  fc.assert(
    fc.property(scenes, (given) => {
      const { replica, adopt } = scene(...given);
      const before = SECTIONS.map((section) => ({
        section,
        text: replica.textOf(section),
        units: unitsOf(replica, section),
      }));

      const { changes, steps } = adopt();

      for (const { section, text, units } of before) {
        const own = changes.filter((change) => change.section === section);
        const stayed = new Set(unitsOf(replica, section));
        const gone = units.filter((unit) => !stayed.has(unit)).length;
        expect(changed(text, own)).toBe(replica.textOf(section));
        expect(own.reduce((sum, { deleted }) => sum + deleted, 0)).toBe(gone);
        if (section === "body")
          expect(steps.reduce((sum, { removed }) => sum + removed, 0)).toBe(gone);
      }
    }),
    RUNS,
  );
});

test("changes that are joined give the same text, and those that touch a watched range are as they would be unjoined", () => {
  const ranges = fc.array(fc.tuple(fc.nat(300), fc.nat(20)), { maxLength: 4 });
  fc.assert(
    fc.property(scenes, ranges, (given, starts) => {
      const watched = starts
        .map(([from, size]) => ({ from, to: from + size }))
        .sort((a, b) => a.from - b.from);
      const watchedOf = (changes: readonly Change[]) => {
        let shift = 0;
        return changes.filter(({ at, deleted, inserted }) => {
          const start = at - shift;
          shift += inserted.length - deleted;
          return watched.some(({ from, to }) => start <= to && from <= start + deleted);
        });
      };
      const [{ replica, adopt }, unjoined] = [scene(...given), scene(...given)];
      const text = replica.text();

      const [joined = [], exact = []] = [adopt(watched), unjoined.adopt()].map(({ changes }) =>
        changes.filter(({ section }) => section === "body"),
      );

      expect(changed(text, joined)).toBe(replica.text());
      expect(watchedOf(joined)).toEqual(watchedOf(exact));
    }),
    RUNS,
  );
});

test("a page has the same cards after a bulk merge as after the same edits one by one, and keeps those that it had meanwhile", () => {
  const edit = fc.record({
    who: fc.nat(3),
    at: fc.nat(),
    deleted: fc.nat(6),
    inserted: fc.constantFrom("", "7", "not ", ". It ", "\n"),
  });
  const edits = fc.array(edit, { maxLength: 12, size: "max" });
  let cards = 0;
  fc.assert(
    fc.property(edits, edits, fc.nat(40), (before, meanwhile, stepsOfReview) => {
      const people = ["ana", "ben", "cy", "dev"].map((user) => new Reviewer(user));
      const [ana, ben, ...away] = people as [Reviewer, Reviewer, ...Reviewer[]];
      ana.splice(0, 0, "Police said 12 people died. The mayor is guilty. A vote is due on Monday.");
      for (const person of people) person.receive(ana);
      const make = (script: typeof before) => {
        for (const { who, at, deleted, inserted } of script) {
          const person = people[who] as Reviewer;
          const from = at % (person.text.length + 1);
          person.seconds += 5;
          person.splice(from, Math.min(deleted, person.text.length - from), inserted);
        }
      };
      make(before);
      ana.receive(ben).cards();
      const backlogs = new Reviewer("node").receive(...away);
      const adopt = beginBulkMerge(ana.replica, pages(backlogs.replica, 200));
      make(meanwhile);
      const oneByOne = new Reviewer("late").receive(ana.receive(ben), backlogs).summary();
      for (let step = 0; step < stepsOfReview; step++) ana.review.step();
      const shown = ana.review.all("unchecked");

      adopt();

      expect(ana.review.all("unchecked")).toEqual(shown);
      expect(ana.summary()).toEqual(oneByOne);
      cards += oneByOne.length;
    }),
    RUNS,
  );
  expect(cards).toBeGreaterThan(RUNS.numRuns / 2);
});

test("a bulk merge of damaged batches names the first bad one, or leaves a sound replica", () => {
  fc.assert(
    fc.property(
      moves,
      fc.nat(),
      fc.nat(),
      fc.integer({ min: 1, max: 255 }),
      (script, which, where, flip) => {
        const replicas = AUTHORS.map(() => new Replica());
        play(replicas, script);
        const all = replicas.reduce((all, each) => give(all, each), new Replica());
        const batches = pages(all, 200).map(packBatch);
        const damaged = batches[which % batches.length];
        fc.pre(damaged !== undefined);
        damaged[where % damaged.length] = (damaged[where % damaged.length] as number) ^ flip;
        const merge = new BulkMerge(new Replica().image("without its order"), 1 << 20);

        merge.addAll(batches);

        const outcome = merge.finish();
        if ("badAt" in outcome)
          expect(outcome.badAt).toBeGreaterThanOrEqual(which % batches.length);
        else Replica.of(outcome.replica).checkInvariants();
      },
    ),
    RUNS,
  );
});

test("a bulk merge leaves out a transaction whose end has not come, and says where that begins", () => {
  const bens = new Replica();
  bens.insert(BEN, 0, "k", 0);
  bens.insert(BEN, 1, "long paste ".repeat(100), 20);
  const merge = new BulkMerge(new Replica().image("without its order"), Infinity);

  merge.addAll(pages(bens, 300).slice(0, -1).map(packBatch));

  expect(merge.finish()).toMatchObject({ texts: { body: "k" }, whole: 1 });
});
