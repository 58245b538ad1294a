import fc from "fast-check";
import { expect, test } from "vitest";
import { Recovery } from "../../src/laptop/recovery/recovery";
import { Remakes, spellNotes } from "../../src/laptop/recovery/remakes";
import { Author, type Edit, Replica, type SectionChange } from "../../src/text";
import { knownBug } from "../known-bug";
import { Reviewer } from "../page/support/reviewer";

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
  const { changes } = new Recovery(laptop, new Map(lost), user);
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

test("two colleagues who recover at the same moment keep their order", () => {
  const cluster = new Replica();
  const old = new Replica();
  old.insert(authorOf("robot"), 0, "Verdict:", 0);
  old.insert(authorOf("ben"), 8, " not", 0);
  old.insert(authorOf("ana"), 12, " guilty", 0);

  const laptops = ["ana", "ben"].map((user) => recover(user, copyOf(old), cluster));
  for (const laptop of laptops) pull(cluster, laptop);
  for (const [i, user] of ["ana", "ben"].entries()) {
    const laptop = pull(laptops[i] as Replica, cluster);
    new Recovery(laptop, new Map(), user);
    pull(cluster, laptop);
  }

  expect(cluster.text()).toBe(" not guilty");
});

test("two laptops of one user that recover at the same moment", () => {
  const cluster = new Replica();
  const old = new Replica();
  old.insert(authorOf("robot"), 0, "Verdict:", 0);
  old.insert(authorOf("ana"), 8, " not", 0);

  for (const laptop of [copyOf(old), copyOf(old)]) {
    new Recovery(laptop, new Map([[authorOf("robot"), 0]]), "ana");
    pull(cluster, laptop);
  }

  expect(cluster.text()).toBe(" not");
});

test.each([false, true])(
  "a deleted word does not come back from her other laptop",
  (hasSeenMore) => {
    const old = new Replica();
    old.insert(authorOf("robot"), 0, "Verdict:", 0);
    old.insert(authorOf("ana"), 8, " not", 0);
    const laptop = recover("ana", copyOf(old), new Replica());
    laptop.delete(authorOf("ana", 3), 0, 4, 0);
    const cluster = new Replica();
    // It has seen more, so it does not make the very same edits.
    if (hasSeenMore) old.insert(authorOf("ben"), 0, "Tally.", 0);
    // Her other laptop recovers while the first has yet to send anything.
    pull(cluster, recover("ana", old, cluster));

    new Recovery(pull(laptop, cluster), new Map(), "ana");

    expect(pull(cluster, laptop).text()).toBe("");
  },
);

test("a colleague who deletes a double by hand does not delete the word", () => {
  const old = new Replica();
  old.insert(authorOf("robot"), 0, "Verdict:", 0);
  old.insert(authorOf("ana"), 8, " not", 0);
  const cluster = recover("ana", copyOf(old), new Replica());
  old.insert(authorOf("ana"), 12, "!", 0);
  pull(cluster, recover("ana", old, new Replica()));
  const at = cluster.text().search(/ not(?!!)/);

  cluster.delete(authorOf("cleo"), at, at + 4, 0);

  expect(recover("ana", copyOf(cluster), cluster).text()).toBe(" not!");
});

test("words that were typed beside a copy stay beside it when the order is mended", () => {
  const old = new Replica();
  old.insert(authorOf("robot"), 0, "Verdict:", 0);
  old.insert(authorOf("ben"), 8, " not", 0);
  old.insert(authorOf("ana"), 12, " guilty", 0);
  const cluster = recover("ana", copyOf(old), new Replica());
  cluster.insert(authorOf("cleo"), 7, " as charged", 0);
  pull(cluster, recover("ben", old, new Replica()));

  for (const user of ["ana", "ben"]) pull(cluster, recover(user, copyOf(cluster), cluster));

  expect(cluster.text()).toBe(" not guilty as charged");
});

knownBug(
  "two crossed copies that were both typed on are put in order",
  /guilty as charged not/,
  () => {
    const old = new Replica();
    old.insert(authorOf("robot"), 0, "Verdict:", 0);
    old.insert(authorOf("ben"), 8, " not", 0);
    old.insert(authorOf("ana"), 12, " guilty", 0);
    const cluster = recover("ana", copyOf(old), new Replica());
    cluster.insert(authorOf("ana", 2), 7, " as charged", 0);
    const bens = recover("ben", old, new Replica());
    bens.insert(authorOf("ben", 2), 4, " at all", 0);
    pull(cluster, bens);

    for (const user of ["ana", "ben"]) pull(cluster, recover(user, copyOf(cluster), cluster));

    expect(cluster.text()).toBe(" not at all guilty as charged");
  },
);

test("a second restore does not make her other laptop double her words", () => {
  const old = new Replica();
  old.insert(authorOf("robot"), 0, "Verdict:", 0);
  old.insert(authorOf("ana"), 8, " not", 0);
  const [first, second] = [new Replica(), new Replica()];
  first.insert(authorOf("robot", 2), 0, "Tally.", 0);

  pull(second, recover("ana", recover("ana", copyOf(old), first), second));

  expect(recover("ana", old, second).text()).toBe(" not");
});

test("a sentence with words that were made again is marked until they are checked", () => {
  const cluster = new Replica();
  cluster.insert(authorOf("cleo"), 0, "The court sat. He is . More follows.", 0);
  const old = copyOf(cluster);
  old.insert(authorOf("ben"), 21, "not ", 1);
  old.insert(authorOf("ana"), 25, "guilty", 2);
  const editor = new Reviewer("eve");
  const arrive = (edits: readonly Edit[]) => {
    const changes: SectionChange[] = [];
    for (const edit of edits) editor.replica.apply(edit, changes);
    editor.marks.scan.received(changes);
    return editor.marked();
  };

  const anas = recover("ana", copyOf(old), cluster).history.lacking(() => 0, Infinity);
  arrive(anas.filter(({ kind }) => kind !== "annotation"));
  expect(arrive(anas)).toEqual(["He is guilty."]);
  expect(editor.check(true).marked()).toEqual([]);

  const bens = recover("ben", copyOf(old), editor.replica).history.lacking(() => 0, Infinity);
  expect(arrive(bens)).toEqual(["He is not guilty."]);
  expect(editor.check(true).rewrite("guilty[| at all]").marked()).toEqual([]);
});

test("nobody can cancel lost words by saying that she deleted them, without having seen them", () => {
  const [ana, eve] = [authorOf("ana"), authorOf("eve")];
  const cluster = new Replica();
  cluster.insert(ana, 0, "He is ", 0);
  const laptop = copyOf(cluster);
  laptop.insert(ana, 6, "not guilty", 1);
  const lies = [10, 1_000_000].map(
    (to) => ({ steps: { author: ana, from: 6, to }, fate: "deleted", step: 0 }) as const,
  );
  cluster.annotate(eve, false, spellNotes(lies)[0] as string);

  expect(recover("ana", laptop, cluster).text()).toBe("He is not guilty");
});

test("a false note does not move words that are made again", () => {
  const [ana, eve] = [authorOf("ana"), authorOf("eve")];
  const cluster = new Replica();
  cluster.insert(ana, 0, "He is guilty", 0);
  const laptop = copyOf(cluster);
  laptop.insert(ana, 6, "not ", 1);
  cluster.insert(eve, 12, ".", 2);
  // Eve says that her full stop came just before Ana's next step, which she has never seen.
  const steps = { author: ana, from: 12, to: 13 };
  const [lie = ""] = spellNotes([{ steps, fate: "preceded", step: 0 }]);
  cluster.annotate(eve, false, lie);

  expect(recover("ana", laptop, cluster).text()).toBe("He is not guilty.");
});

test.each([true, false])("nor does a false copy of the liar's own lost words", (isFirst) => {
  const cluster = new Replica();
  cluster.insert(authorOf("cleo"), 0, "He is guilty", 0);
  const laptop = copyOf(cluster);
  laptop.insert(authorOf("eve"), 6, "- ", 1);
  laptop.insert(authorOf("ana"), 8, "not ", 2);
  if (!isFirst) pull(cluster, recover("ana", laptop, cluster));
  cluster.insert(authorOf("eve", 2), cluster.length, ".", 3);
  const steps = { author: authorOf("eve"), from: 1, to: 2 };
  cluster.annotate(
    authorOf("eve", 2),
    false,
    spellNotes([{ steps, fate: "copied", step: 0 }])[0] as string,
  );

  pull(cluster, recover("ana", laptop, cluster));

  expect(recover("ana", laptop, cluster).text()).toBe("He is not guilty.");
});

test("the proof of a delete is the same number as in Java", () => {
  const old = new Replica();
  old.insert(authorOf("ben"), 0, "He is 😀 not", 0);
  old.delete(authorOf("ben"), 0, 3, 0);
  old.insert(authorOf("ben"), 9, " guilty", 0);
  old.delete(authorOf("ana"), 10, 13, 0);

  const { notes } = new Remakes(recover("ana", old, new Replica()).history);

  expect(notes.filter(({ fate }) => fate === "deleted")).toMatchObject([{ step: 855_259_899 }]);
});

test("notes are spelled as Java spells them, and nobody can give up another user's steps", () => {
  const steps = { author: authorOf("ana"), from: 3, to: 303 };
  const [body = ""] = spellNotes([{ steps, fate: "given-up", step: 0 }]);
  const replica = new Replica();
  for (const text of [body, "remade !", "remade /w=="]) {
    for (const user of ["ana", "ben"]) replica.annotate(authorOf(user, 2), false, text);
  }

  expect(body).toBe("remade AQNhbmEAAAAAAAAAAQOsAgAA");
  expect(new Remakes(replica.history).notes).toEqual([
    { writer: authorOf("ana", 2), steps, fate: "given-up", step: 0 },
  ]);
});
