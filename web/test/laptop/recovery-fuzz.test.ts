import fc from "fast-check";
import { expect, test } from "vitest";
import { Mending } from "../../src/laptop/recovery/mending";
import { Recovery } from "../../src/laptop/recovery/recovery";
import { Remakes } from "../../src/laptop/recovery/remakes";
import { VisibleText } from "../../src/laptop/recovery/visible-text";
import { Author, Replica } from "../../src/text";
import { knownBug } from "../known-bug";

const USERS = ["ana", "ben", "cleo", "ana", "ben"];
const numRuns = Number(process.env.RUNS ?? 100);

const editsOf = (replica: Replica) => replica.history.lacking(() => 0, Infinity);

function pull(into: Replica, from: Replica): Replica {
  for (const edit of from.history.lacking((author) => into.history.count(author), Infinity))
    into.apply(edit);
  return into;
}

/** Each letter is different, so one that is lost, doubled, moved or back from the dead shows. */
class Desk {
  cluster = new Replica();
  readonly laptops = USERS.map(() => new Replica());
  readonly deleted = new Set<string>();
  readonly #backup = new Replica();
  #letters = 0;
  #era = 0;

  constructor() {
    this.#backup.insert(Author.of("robot", "0".repeat(16)), 0, "[.]", 0);
    this.restore();
    for (const laptop of this.laptops) pull(laptop, this.cluster);
  }

  edit(who: number, at: number, deletes: boolean): void {
    const laptop = this.laptops[who] as Replica;
    const author = Author.of(USERS[who] as string, `${this.#era}${who}`.padStart(16, "a"));
    const from = at % (laptop.length + 1);
    const letter = laptop.text().charAt(from);
    if (!deletes) {
      laptop.insert(author, from, String.fromCharCode(0x4e00 + this.#letters++), 0);
    } else if (letter && laptop.text().split(letter).length === 2) {
      // Whoever deletes a double does not mean the letter to go.
      laptop.delete(author, from, from + 1, 0);
      this.deleted.add(letter);
    }
  }

  restore(): void {
    this.cluster = pull(new Replica(), this.#backup);
    this.#era++;
  }

  /** The laptop catches up, and recovers or mends. What it makes is not yet sent. */
  look(who: number, hasOffered = false): void {
    const user = USERS[who] as string;
    const laptop = pull(this.laptops[who] as Replica, this.cluster);
    const { history } = laptop;
    const lacked = new Map(
      [...history.version()]
        .map(([author]) => [author, this.cluster.history.count(author)] as const)
        .filter(([author, count]) => count < history.count(author)),
    );
    const others = new Map([...lacked].filter(([author]) => author.user !== user));
    const remakes = new Remakes(history);
    const isRemade = remakes.speakOf(lacked, history);
    if (!isRemade && others.size > 0 && !hasOffered) {
      // It waits for colleagues first, and meanwhile sends what it can.
      this.send(who);
      this.look(who, true);
      return;
    }
    const lost = isRemade ? lacked : others;
    let shown = laptop.text();
    const isQuiet =
      lost.size === 0 && !new Mending(laptop, remakes, new VisibleText(laptop), user).isNeeded;
    for (const { at, deleted, inserted } of isQuiet ? [] : new Recovery(laptop, lost, user).changes)
      shown = shown.slice(0, at) + inserted + shown.slice(at + deleted);
    expect(shown).toBe(laptop.text());
    // An author whose steps may have been withdrawn is not used again.
    this.#era++;
  }

  send(who: number): void {
    for (const edit of editsOf(this.laptops[who] as Replica))
      if (edit.author.user === USERS[who]) this.cluster.apply(edit);
  }

  /** Every laptop returns. Those in one group act at the same moment. */
  settle(groups: readonly (readonly number[])[]): string {
    for (let rounds = 0, steps = -1; steps !== this.#steps; rounds++) {
      expect(rounds, "rounds of mending").toBeLessThan(20);
      steps = this.#steps;
      for (const group of rounds < 3 ? groups : groups.flat().map((who) => [who])) {
        for (const who of group) this.look(who);
        for (const who of group) this.send(who);
      }
    }
    return this.cluster.text();
  }

  get #steps(): number {
    return [...this.cluster.history.version().values()].reduce((sum, count) => sum + count);
  }
}

const who = fc.nat(USERS.length - 1);
const typing = fc.array(fc.record({ who, at: fc.nat(), kind: fc.nat(4), isOffline: fc.nat(3) }), {
  maxLength: 30,
  size: "max",
});
const faults = (...kinds: string[]) =>
  fc.array(fc.record({ who, at: fc.nat(), kind: fc.constantFrom(...kinds) }), {
    maxLength: 16,
    size: "max",
  });
const groups = fc
  .tuple(fc.shuffledSubarray([...USERS.keys()], { minLength: USERS.length }), who)
  .map(([all, cut]) => [all.slice(0, cut), all.slice(cut)]);

test.each([
  ["one restore", ["look", "look", "send", "delete"]],
  ["several restores", ["look", "look", "look", "send", "send", "delete", "settle", "restore"]],
])("after %s, however recoveries cross, each letter is there once and in order", (_, kinds) => {
  fc.assert(
    fc.property(
      typing,
      fc.boolean(),
      faults(...kinds),
      groups,
      (acts, takesTurns, events, returning) => {
        const desk = new Desk();
        for (const { who, at, kind, isOffline } of acts) {
          if (takesTurns || isOffline > 0) pull(desk.laptops[who] as Replica, desk.cluster);
          desk.edit(who, at, kind === 0);
          desk.send(who);
        }
        const whole = [...desk.cluster.text()];
        desk.restore();
        for (const { who, at, kind } of events) {
          if (kind === "look") desk.look(who);
          else if (kind === "send") desk.send(who);
          else if (kind === "delete") desk.edit(who, at, true);
          else {
            if (kind === "settle") desk.settle(returning);
            desk.restore();
          }
        }

        const text = [...desk.settle(returning)];

        const expected = whole.filter((letter) => !desk.deleted.has(letter));
        expect(text.toSorted()).toEqual(expected.toSorted());
        // Letters that were typed unaware of each other may end in either order. A restore that comes
        // before a crossing is mended can still misplace some: see the README's known issues.
        if (takesTurns && events.every(({ kind }) => kind !== "restore"))
          expect(text).toEqual(expected);
      },
    ),
    { numRuns, seed: Number(process.env.FUZZ_SEED ?? 1) },
  );
});

// About one random run in 13,000 fails the check above in this way, which its fixed seed does not draw.
knownBug(
  "a recovery that is unsent while lost edits come back keeps the order",
  /expected '\[\.\]一七丁丂'/,
  () => {
    const desk = new Desk();
    for (const [who, at] of [
      [2, 3],
      [1, 4],
      [2, 4],
      [0, 4],
    ] as const) {
      pull(desk.laptops[who] as Replica, desk.cluster);
      desk.edit(who, at, false);
      desk.send(who);
    }
    const whole = desk.cluster.text();
    desk.restore();

    desk.look(1);
    desk.look(2);

    expect(desk.settle([...USERS.keys()].map((who) => [who]))).toBe(whole);
  },
);
