import fc from "fast-check";
import { expect, test } from "vitest";
import { Recovery } from "../../src/laptop/recovery/recovery";
import { Remakes, spellNotes } from "../../src/laptop/recovery/remakes";
import { Author, Replica } from "../../src/text";
import { knownBug } from "../known-bug";

const authorOf = (user: string, nonce = 1) => Author.of(user, String(nonce).padStart(16, "0"));

function pull(into: Replica, from: Replica): Replica {
  for (const edit of from.history.lacking(() => 0, Infinity)) into.apply(edit);
  return into;
}

const copyOf = (replica: Replica) => pull(new Replica(), replica);

/** Has `user`'s laptop catch up with `cluster` and recover, and checks the changes that it tells. */
function recover(user: string, laptop: Replica, cluster: Replica): Replica {
  let shown = pull(laptop, cluster).text();
  const lost = [...laptop.history.version()]
    .filter(([author, count]) => cluster.history.count(author) < count)
    .map(([author]) => [author, cluster.history.count(author)] as const);
  const { changes } = new Recovery(laptop, new Map(lost), authorOf(user, 2), 0);
  for (const { at, deleted, inserted } of changes)
    shown = shown.slice(0, at) + inserted + shown.slice(at + deleted);
  expect(shown).toBe(laptop.text());
  return laptop;
}

test("colleagues who return one after another put back the text that they had", () => {
  const users = ["ana", "ben", "cleo"];
  const act = fc.record({ who: fc.constantFrom(...users), at: fc.nat(), deletes: fc.nat(3) });
  const order = fc.shuffledSubarray(users, { minLength: 3 });
  fc.assert(
    fc.property(fc.array(act, { maxLength: 30, size: "max" }), order, (acts, returning) => {
      const cluster = new Replica();
      cluster.insert(authorOf("robot"), 0, "😀😁😂", 0);
      const old = copyOf(cluster);
      for (const [i, { who, at, deletes }] of acts.entries()) {
        const from = 2 * (at % (old.length / 2 + 1));
        if (deletes === 0 && from < old.length) old.delete(authorOf(who), from, from + 2, i);
        else old.insert(authorOf(who), from, String.fromCodePoint(0x20000 + i), i);
      }

      for (const user of returning) pull(cluster, recover(user, copyOf(old), cluster));

      expect(cluster.text()).toBe(old.text());
    }),
    { numRuns: Number(process.env.RUNS ?? 300) },
  );
});

knownBug("two colleagues who recover at the same moment keep their order", /guilty not/, () => {
  const cluster = new Replica();
  const old = new Replica();
  old.insert(authorOf("robot"), 0, "Verdict:", 0);
  old.insert(authorOf("ben"), 8, " not", 0);
  old.insert(authorOf("ana"), 12, " guilty", 0);

  const laptops = ["ana", "ben"].map((user) => recover(user, copyOf(old), cluster));
  for (const laptop of laptops) pull(cluster, laptop);
  for (const [i, user] of ["ana", "ben"].entries()) {
    const laptop = pull(laptops[i] as Replica, cluster);
    new Recovery(laptop, new Map(), authorOf(user, 3), 0);
    pull(cluster, laptop);
  }

  expect(cluster.text()).toBe(" not guilty");
});

test("notes are spelled as Java spells them, and nobody can give up another user's steps", () => {
  const steps = { author: authorOf("ana"), from: 3, to: 303 };
  const [body = ""] = spellNotes([{ writer: steps.author, steps, fate: "given-up", step: 0 }]);
  const replica = new Replica();
  for (const text of [body, "remade !", "remade /w=="]) {
    for (const user of ["ana", "ben"]) replica.annotate(authorOf(user, 2), false, text);
  }

  expect(body).toBe("remade AQNhbmEAAAAAAAAAAQOsAgAA");
  expect(new Remakes(replica.history).notes).toEqual([
    { writer: authorOf("ana", 2), steps, fate: "given-up", step: 0 },
  ]);
});
