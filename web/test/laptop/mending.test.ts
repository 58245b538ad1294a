import { Text } from "@codemirror/state";
import { expect, test } from "vitest";
import type { Passage, Story } from "../../src/laptop";
import { Recovery } from "../../src/laptop/recovery/recovery";
import { spellNotes } from "../../src/laptop/recovery/remakes";
import { findPassage, passageAt } from "../../src/page/comments/passages";
import { Author, Replica, type SectionChange } from "../../src/text";
import { knownBug } from "../known-bug";
import { Reviewer } from "../page/support/reviewer";

/** How near to an edit a browser looks for steps that its stamp must name. */
const BROWSER_REACH = 400;

const authorOf = (user: string, nonce = 1) => Author.of(user, String(nonce).padStart(16, "0"));

function pull(into: Replica, ...others: Replica[]): Replica {
  for (const from of others)
    for (const edit of from.history.lacking(() => 0, Infinity)) into.apply(edit);
  return into;
}

const copyOf = (...replicas: Replica[]) => pull(new Replica(), ...replicas);

/** Has `user`'s laptop catch up with `cluster`, and recover or mend. It sends nothing. */
function look(user: string, laptop: Replica, cluster = new Replica()): Replica {
  const lost = [...pull(laptop, cluster).history.version()]
    .filter(([author, count]) => cluster.history.count(author) < count)
    .map(([author]) => [author, cluster.history.count(author)] as const);
  new Recovery(laptop, new Map(lost), user);
  return laptop;
}

function mended(cluster: Replica, ...users: string[]): string {
  for (const user of [...users, ...users]) pull(cluster, look(user, copyOf(cluster), cluster));
  return cluster.text();
}

/** What is lost follows a script's word, so no laptop can send it as it is. */
function lost(...typed: [user: string, text: string][]): Replica {
  const old = new Replica();
  old.insert(authorOf("robot"), 0, "Verdict:", 0);
  for (const [user, text] of typed) old.insert(authorOf(user), old.length, text, 0);
  return old;
}

/** Ana's two laptops have both made " not" again. */
function doubled(): Replica {
  const old = lost(["ana", " not"]);
  const first = look("ana", copyOf(old));
  old.insert(authorOf("ben"), 0, "Tally.", 0);
  return copyOf(first, look("ana", old));
}

/** The story says " guilty not". */
function swapped(): Replica {
  const old = lost(["ben", " not"], ["ana", " guilty"]);
  return copyOf(look("ana", copyOf(old)), look("ben", old));
}

test.each([0, 4])("a word stays if a person and a mending each delete one of its doubles", (at) => {
  const cluster = doubled();
  const anas = look("ana", copyOf(cluster), cluster);
  cluster.delete(authorOf("cleo"), at, at + 4, 0);

  expect(mended(pull(cluster, anas), "ana")).toBe(" not");

  cluster.delete(authorOf("cleo"), 0, 4, 0);
  expect(mended(cluster, "ana")).toBe("");
});

knownBug("and it does so though its writer has left", /'' to be ' not'/, () => {
  const cluster = doubled();
  const anas = look("ana", copyOf(cluster), cluster);

  for (const cleos of thinned(cluster)) expect(mended(pull(cleos, anas), "cleo")).toBe(" not");
});

test("a word that is deleted after its double was mended stays deleted", () => {
  const cluster = doubled();
  mended(cluster, "ana");

  cluster.delete(authorOf("cleo"), 0, 4, 0);

  expect(mended(cluster, "ana")).toBe("");
});

test.each([0, 1])("deleting a double before her own recovery does not delete the word", (which) => {
  const cleos = lost(["ana", " not"]);
  const cluster = look("ana", copyOf(cleos));
  // While Cleo's laptop waits for the lost edits, it shows the word and its copy.
  const text = pull(cleos, cluster).text();
  const at = which === 0 ? text.indexOf(" not") : text.lastIndexOf(" not");
  cleos.delete(authorOf("cleo"), at, at + 4, 0);

  pull(cluster, look("cleo", cleos, cluster));

  expect(mended(cluster, "ana", "cleo")).toBe(" not");
});

test.each([
  ["after a slip of the finger", 7, "x", " as charged", " not guilty as charged"],
  ["in place of its last letter", 6, "", "less", " not guiltless"],
])("what was typed on a copy %s stays with it", (_, at, slip, typed, text) => {
  const cluster = swapped();
  if (slip) cluster.insert(authorOf("cleo"), at, slip, 0);
  cluster.delete(authorOf("cleo"), at, at + 1, 0);
  cluster.insert(authorOf("cleo"), at, typed, 0);

  expect(mended(cluster, "ana", "ben")).toBe(text);
});

test.each([swapped, doubled])(
  "a mending marks a sentence that was checked before it",
  (crossed) => {
    const cluster = crossed();
    const editor = new Reviewer("eve");
    const marks = () => {
      const changes: SectionChange[] = [];
      for (const edit of cluster.history.lacking(() => 0, Infinity))
        editor.replica.apply(edit, changes);
      editor.marks.scan.received(changes);
      return editor.marked();
    };
    expect(marks()).toHaveLength(1);
    expect(editor.check(true).marked()).toEqual([]);

    mended(pull(cluster, editor.replica), "ana", "ben");

    expect(marks()).toHaveLength(1);
  },
);

test("no word is moved into the middle of another", () => {
  const old = lost(["ben", "not "], ["ana", "guilty "]);
  const cluster = copyOf(look("ana", copyOf(old)), look("ben", old));
  cluster.delete(authorOf("cleo"), 0, 1, 0);
  cluster.insert(authorOf("cleo"), 0, "G", 0);

  expect(mended(cluster, "ana", "ben")).toBe("not Guilty ");
});

/** Eve types `text`, and calls its start a copy of her lost " not". */
function falseCopy(text: string): Replica {
  const eves = new Replica();
  eves.insert(authorOf("eve", 2), 0, text, 0);
  const steps = { author: authorOf("eve"), from: 0, to: 4 };
  const [lie = ""] = spellNotes([{ steps, fate: "copied", step: 0 }]);
  eves.annotate(authorOf("eve", 2), false, lie);
  return eves;
}

function withEvesWordDeleted(): Replica {
  const anas = lost(["eve", " not"]);
  anas.delete(authorOf("ana"), 8, 12, 0);
  return anas;
}

test("a colleague's false copy does not make her laptop delete other words", () => {
  const cluster = look("ana", withEvesWordDeleted());

  expect(mended(pull(cluster, falseCopy("Four")), "ana")).toBe("Four");
});

test("nor does one that is there before she recovers", () => {
  const cluster = look("ana", withEvesWordDeleted(), falseCopy("Four"));

  expect(mended(cluster, "ana")).toBe("Four");
});

knownBug("nor does one that has the same letters", /'hing' to be ' nothing'/, () => {
  const cluster = look("ana", withEvesWordDeleted());

  expect(mended(pull(cluster, falseCopy(" nothing")), "ana")).toBe(" nothing");
});

test("a colleague's false order moves nothing", () => {
  const cluster = swapped();
  mended(cluster, "ana", "ben");
  const notes = ["ana", "ben"].map((user) => {
    return {
      steps: { author: authorOf(user), from: 0, to: 4 },
      fate: "in-order",
      step: 0,
    } as const;
  });
  cluster.annotate(authorOf("eve"), false, spellNotes(notes)[0] as string);

  expect(mended(cluster, "ana", "ben")).toBe(" not guilty");
});

function crowd(cluster: Replica, nonce = 1): Replica {
  for (let typist = 0; typist < 20; typist++) {
    const laptop = new Replica();
    laptop.insert(authorOf(`stringer${typist}`, nonce), 0, ".", 0);
    pull(cluster, laptop);
  }
  return cluster;
}

/** Each way in which Cleo can delete one " not" of those that she has. */
function thinned(cleos: Replica, user = "cleo"): Replica[] {
  return [...cleos.text().matchAll(/ not/g)].map(({ index }) => {
    const laptop = copyOf(cleos);
    laptop.delete(authorOf(user), index, index + 4, 0);
    return laptop;
  });
}

test("a double that she deletes before the notes of its copy have come stays", () => {
  const cleos = lost(["ana", " not"]);
  const cluster = look("ana", copyOf(cleos));
  for (const edit of cluster.history.lacking(() => 0, Infinity).slice(0, -1)) cleos.apply(edit);

  for (const laptop of thinned(crowd(cleos))) {
    const after = crowd(copyOf(cluster));
    pull(after, look("cleo", laptop, after));
    expect(mended(after, "ana", "cleo")).toContain(" not");
  }
});

test("a double stays if she deletes the end of a burst that came back", () => {
  const old = new Replica();
  old.insert(authorOf("ana"), 0, "I", 0);
  const cleos = copyOf(old);
  // Ben's stamp names the start of the burst, which takes it out of the frontier.
  cleos.insert(authorOf("ben"), 0, ".", 0);
  for (const letter of " not") old.insert(authorOf("ana"), old.length, letter, 0);
  const anas = look("ana", copyOf(old), cleos);
  for (let typist = 0; typist < 5; typist++) {
    const laptop = new Replica();
    laptop.insert(authorOf(`stringer${typist}`), 0, ".", 0);
    pull(cleos, laptop);
  }

  for (const laptop of thinned(pull(cleos, anas, old)))
    expect(mended(laptop, "ana").replaceAll(".", "")).toBe("I not");
});

test("a double stays if its writer has had more authors than a stamp can name", () => {
  const cluster = doubled();
  for (let nonce = 2; nonce < 40; nonce++) {
    const laptop = new Replica();
    laptop.annotate(authorOf("ana", nonce), false, "remade ");
    laptop.insert(authorOf("ana", nonce), 0, ".", 0);
    pull(cluster, laptop);
  }

  for (const laptop of thinned(cluster)) expect(mended(laptop, "ana")).toContain(" not");
});

/** Ana has typed in 20 sittings, and has recovered. Cleo deletes a word of hers, and has Ben's "not". */
function afterManySittings(disturb: (cluster: Replica) => unknown = () => {}) {
  const [ben, cleo] = [new Reviewer("ben"), new Reviewer("cleo")];
  const { replica } = cleo;
  replica.insert(authorOf("ana"), 0, "He is guilty today.\n", 0);
  for (let nonce = 2; nonce <= 20; nonce++)
    replica.insert(authorOf("ana", nonce), replica.length, "More.\n", 0);
  replica.annotate(authorOf("ana", 21), false, "remade ");
  cleo.receive(ben.receive(cleo).rewrite("He is [|not ]"));
  disturb(replica);
  cleo.rewrite("guilty[ today|]");
  return { ben, cleo };
}

test("a delete of the words of a user with many authors is not marked if people took turns", () => {
  expect(afterManySittings().cleo.marked()).toEqual([]);
});

test.each([
  ["", undefined],
  [", also in a busy story", crowd],
])("and it is marked if the colleague took a word back meanwhile%s", (_, disturb) => {
  const { ben, cleo } = afterManySittings(disturb);

  ben.rewrite("He is [not |]");

  expect(cleo.receive(ben).marked().join()).toContain("He is guilty.");
});

test("a double stays if only others' stamps have named its author", () => {
  const cluster = doubled();
  for (let nonce = 2; nonce < 40; nonce++) cluster.insert(authorOf("ana", nonce), 0, ".", 0);

  for (const laptop of thinned(cluster)) expect(mended(laptop, "ana")).toContain(" not");
});

test("two who each delete a double do not take a third copy with them", () => {
  const old = lost(["ana", " not"]);
  const [first, second, third] = ["ben", "eve", "fay"].map((user) => {
    old.insert(authorOf(user), 0, "Tally.", 0);
    return look("ana", copyOf(old));
  }) as [Replica, Replica, Replica];
  const both = copyOf(first, second);

  const cluster = copyOf(thinned(both)[0] as Replica, thinned(both, "dan")[1] as Replica, third);

  expect(mended(cluster, "ana")).toBe(" not");
});

test("a word that is deleted in a busy story just as it is copied again goes", () => {
  const old = lost(["ana", " not"]);
  const cluster = crowd(look("ana", copyOf(old)));
  old.insert(authorOf("ben"), 0, "Tally.", 0);

  deleteWord(cluster, authorOf("cleo"));

  expect(mended(pull(cluster, look("ana", old)), "ana")).not.toContain("not");
});

knownBug(
  "in a busy story a word goes if its doubles are deleted in turn as it is copied again",
  /not to contain/,
  () => {
    const old = lost(["ana", " not"]);
    const [first, second, third] = ["ben", "eve", "fay"].map((user) => {
      old.insert(authorOf(user), 0, "Tally.", 0);
      return look("ana", copyOf(old));
    }) as [Replica, Replica, Replica];
    const cluster = crowd(thinned(copyOf(first, second))[0] as Replica);

    deleteWord(cluster, authorOf("dan"));

    expect(mended(pull(cluster, third), "ana")).not.toContain("not");
  },
);

function deleteWord(cluster: Replica, author: Author): void {
  const at = cluster.text().indexOf(" not");
  cluster.delete(author, at, at + 4, 0);
}

test("a double that is deleted by hand in a busy story does not take the word", () => {
  const cluster = crowd(doubled());

  deleteWord(cluster, authorOf("cleo"));

  expect(mended(cluster, "ana").replaceAll(".", "")).toBe(" not");
});

test("in a busy story a word is typed again in doubt, but only once", () => {
  const cluster = doubled();
  const anas = look("ana", copyOf(cluster), cluster);
  const at = crowd(cluster).text().lastIndexOf(" not");
  const alone = [at - 4, at].map((from) => {
    const cleos = copyOf(cluster);
    cleos.delete(authorOf("cleo"), from, from + 4, 0);
    return pull(cleos, anas);
  });

  for (const each of alone) {
    expect(mended(each, "ana").replaceAll(".", "")).toBe(" not");
    deleteWord(crowd(each, 2), authorOf("dan"));
    expect(mended(each, "ana")).not.toContain("not");
  }
});

test("a script's delete of a double that goes on from its last does not take the word", () => {
  // A delete goes on from the last if their ids adjoin.
  const two = lost(["ana", "xn"]);
  const scripts = look("ana", copyOf(two));
  scripts.delete(authorOf("cleo"), 0, 1, 0);
  const first = scripts.idsBetween(0, 1)[0]?.author;
  two.insert(authorOf("ben"), 0, "Tally.", 0);
  const at = pull(scripts, look("ana", two)).text().startsWith("n") ? 0 : 2;
  expect(scripts.idsBetween(at, at + 1)[0]?.author).toBe(first);

  scripts.delete(authorOf("cleo"), at, at + 1, 0);

  expect(mended(scripts, "ana")).toBe("n");
});

test("a double that she deletes in a busy story before her recovery stays", () => {
  const cleos = lost(["ana", " not"]);
  const cluster = crowd(look("ana", copyOf(cleos)));
  const at = cleos.text().indexOf(" not");
  const original = cleos.idsBetween(at, at + 1)[0]?.author;
  const text = pull(cleos, cluster).text();
  const from = [text.indexOf(" not"), text.lastIndexOf(" not")].find(
    (each) => cleos.idsBetween(each, each + 1)[0]?.author === original,
  ) as number;
  cleos.delete(authorOf("cleo"), from, from + 4, 0);

  pull(cluster, look("cleo", cleos, cluster));

  expect(mended(cluster, "ana", "cleo")).toContain(" not");
});

knownBug(
  "a word that is typed on while it is moved keeps what was typed",
  /' as charged not guilty'/,
  () => {
    const cluster = swapped();
    const anas = look("ana", copyOf(cluster), cluster);
    cluster.insert(authorOf("cleo"), 7, " as charged", 0);

    expect(mended(pull(cluster, anas), "ana", "ben")).toBe(" not guilty as charged");
  },
);

knownBug(
  "a word that is deleted while it is moved goes, though its writer is away",
  /' not guilty' to be/,
  () => {
    const cluster = swapped();
    const anas = look("ana", copyOf(cluster), cluster);
    cluster.delete(authorOf("cleo"), 0, 7, 0);

    expect(mended(pull(cluster, anas), "cleo", "ben")).toBe(" not");
  },
);

/**
 * Cleo is deleting from the start of a copy of Ana's words when their double arrives, `distance`
 * characters on. A second later she deletes "not " too, key by key.
 */
function afterDeletingWithADoubleAt(distance: number): string {
  const old = lost(["ana", "xnot guilty".padEnd(distance, ".")]);
  const one = look("ana", copyOf(old));
  old.insert(authorOf("ben"), 0, "Tally.", 0);
  const other = look("ana", old);
  const leading = copyOf(one, other).idsBetween(0, 1)[0]?.author;
  const isOneFirst = one.idsBetween(0, 1)[0]?.author === leading;
  const cleos = pull(new Replica(BROWSER_REACH), isOneFirst ? one : other);
  // The reach is counted from the end of the caret's own piece of text.
  cleos.insert(authorOf("cleo"), 20, ".", 0);
  cleos.delete(authorOf("cleo"), 0, 1, 0);
  pull(cleos, one, other);
  for (const _ of "not ") cleos.delete(authorOf("cleo"), 0, 1, 1);
  expect(cleos.text().replaceAll(".", "")).toBe("guiltyxnot guilty");

  return mended(copyOf(cleos), "ana").replaceAll(".", "");
}

test("a word that she deletes in a browser stays if its double is near", () => {
  expect(afterDeletingWithADoubleAt(100)).toContain("not ");
});

test("a word that she deletes in a browser stays if its double is far", () => {
  expect(afterDeletingWithADoubleAt(500)).toContain("not ");
});

test.each([
  ["", 0, "guilty"],
  [", and its first letter is then deleted", 1, "uilty"],
])("a comment keeps its passage when that is moved%s", (_, deleted, words) => {
  const cluster = swapped();
  // A passage needs only carets and annotations, which a story gets from its replica.
  const { annotations } = cluster.history;
  const story = Object.assign(cluster, { annotations }) as unknown as Story;
  const doc = () => Text.of([cluster.text()]);
  const passage = passageAt(story, doc(), { from: 1, to: 7 }) as Passage;
  const commented = () => {
    const range = findPassage(story, doc(), passage);
    return range && cluster.text().slice(range.from, range.to);
  };
  expect(commented()).toBe("guilty");

  expect(mended(cluster, "ana", "ben")).toBe(" not guilty");
  if (deleted) cluster.delete(authorOf("cleo"), 5, 5 + deleted, 0);

  expect(commented(), "once mended").toBe(words);
});
