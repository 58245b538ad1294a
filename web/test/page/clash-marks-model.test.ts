import fc from "fast-check";
import { expect, test } from "vitest";
import { sentencesOf } from "../../src/page/review/sentences";
import { knownBug } from "../known-bug";
import { Reviewer } from "./support/reviewer";

const RUNS = { numRuns: Number(process.env.RUNS ?? 1_000) };
const DRAFT = "Mr. A is in. He won! So be it\nIt is 9.";

/** An inserted or deleted character, with every key that its author really had by then. */
interface Key {
  who: number;
  had: ReadonlySet<Key>;
}

interface Character {
  text: string;
  typed: Key;
  deleted: Key[];
}

function scripts(...actions: string[]) {
  const turn = fc.record({
    who: fc.nat(2),
    does: fc.constantFrom(...actions),
    text: fc.constantFrom("a", "b", "No ", " ", ". ", ".", "\n", "Go on. "),
    any: fc.nat(),
  });
  return fc.array(turn, { maxLength: 40, size: "max" });
}

type Script = ReturnType<typeof scripts> extends fc.Arbitrary<infer T> ? T : never;

/** Plays a script on real replicas, and notes beside them what everybody really had and saw. */
function play(script: Script, reach: number, takingTurns = false, draft = DRAFT) {
  const people = ["ana", "ben", "cleo"].map((user) => new Reviewer(user, reach));
  const knows = people.map(() => new Set<Key>());
  const characters = new Map<string, Character>();
  /** For each check, the keys of one sentence. */
  const checks: Set<Key>[] = [];
  const screens: string[] = [];
  const inOrder = ({ replica }: Reviewer) =>
    replica
      .stretches(0, replica.length)
      .flatMap(({ text, typed }) =>
        [...text].map((_, i) => characters.get(typed.author.user + (typed.step + i)) as Character),
      );
  const hear = (who: number, from: number) => {
    people[who]?.receive(people[from] as Reviewer);
    for (const key of knows[from] ?? []) knows[who]?.add(key);
  };
  const splice = (who: number, at: number, deleted: number, text: string) => {
    const person = people[who] as Reviewer;
    const key = { who, had: new Set(knows[who]) };
    knows[who]?.add(key);
    for (const edit of person.splice(at, deleted, text)) {
      for (let i = 0; i < edit.end - edit.number; i++) {
        if (edit.kind === "insert")
          characters.set(edit.author.user + (edit.number + i), {
            text: text.charAt(i),
            typed: key,
            deleted: [],
          });
        else if (edit.kind === "delete")
          characters.get(edit.target.author.user + (edit.target.from + i))?.deleted.push(key);
      }
    }
    screens.push(person.text);
  };

  splice(0, 0, 0, draft);
  for (const who of [1, 2]) hear(who, 0);
  for (const { who, does, text, any } of script) {
    const person = people[who] as Reviewer;
    if (takingTurns) for (const from of [0, 1, 2]) hear(who, from);
    person.seconds += 1 + (any % 7 === 0 ? 12 : 0);
    const { length } = person.replica;
    const at = any % (length + 1);
    const size = Math.min(length - at, 1 + ((any >> 8) % (does === "move" ? 16 : 5)));
    if (does === "hear") hear(who, any % 3);
    else if (does === "look") person.marked();
    else if (does === "type") splice(who, at, 0, text);
    else if (does === "delete" && size > 0) splice(who, at, size, "");
    else if (does === "move" && size > 0) {
      const words = person.text.slice(at, at + size);
      splice(who, at, size, "");
      splice(who, (any >> 16) % (length - size + 1), 0, words);
    } else if (does === "check") {
      person.check(any % 2 === 0);
      checks.push(new Set(knows[who]));
    }
  }
  const late = new Reviewer("late").receive(...people);
  return { people, late, characters: inOrder(late), checks, screens };
}

function unaware(a: Key, b: Key): boolean {
  return a.who !== b.who && !a.had.has(b) && !b.had.has(a);
}

/** Whether two keys on these characters were made unaware of each other, by trying every pair. */
function haveClash(characters: Character[], checks: Set<Key>[] = []): boolean {
  const keysOf = (c: Character) => (c.deleted[0] ? c.deleted : [c.typed]);
  const deletes = (key: Key, c: Character) => c.deleted.some(({ who }) => who === key.who);
  const neverHad = (key: Key, c: Character) => c.deleted.length > 0 && unaware(key, c.typed);
  return characters.some((x) =>
    characters.some((y) =>
      keysOf(x).some((a) =>
        keysOf(y).some(
          (b) =>
            unaware(a, b) &&
            !(x.deleted[0] && y.deleted[0] && (deletes(b, x) || deletes(a, y))) &&
            !neverHad(b, x) &&
            !neverHad(a, y) &&
            !checks.some((check) => check.has(a) && check.has(b)),
        ),
      ),
    ),
  );
}

/**
 * Whether two deletes were made unaware of each other, and no key on these characters left its
 * author with just those that now stand. A key that its author typed straight on from does not
 * count, since the history cannot tell the two from one paste.
 */
function nobodyHad(characters: Character[]): boolean {
  const deletes = characters.flatMap(({ deleted }) => deleted);
  if (!deletes.some((a) => deletes.some((b) => unaware(a, b)))) return false;
  const typedOn = characters.map(({ typed, deleted }) =>
    deleted[0] ? [...typed.had].findLast(({ who }) => who === typed.who) : undefined,
  );
  const readers = characters.flatMap(({ typed, deleted }) =>
    typedOn.includes(typed) ? deleted : [typed, ...deleted],
  );
  return ![...new Set(readers)].some((reader) => {
    const had = (key: Key) => key === reader || reader.had.has(key);
    return characters.every(
      ({ typed, deleted }) => (had(typed) && !deleted.some(had)) === !deleted[0],
    );
  });
}

/** The same of a sentence, with any part of what borders on it. */
function nobodyHadSentence(inside: Character[], bordering: Character[]): boolean {
  const start = bordering.indexOf(inside[0] as Character);
  for (let from = start; from >= 0; from--)
    for (let to = start + inside.length; to <= bordering.length; to++)
      if (nobodyHad(bordering.slice(from, to))) return true;
  return false;
}

/** Each sentence: its characters, deleted ones too; and those with all that borders on it, or is near. */
function sentencesIn(characters: Character[]) {
  const visible = characters.flatMap((each, index) => (each.deleted[0] ? [] : index));
  const text = visible.map((index) => characters[index]?.text).join("");
  return sentencesOf(text).map(({ from, to }, index, all) => ({
    from,
    text: text.slice(from, to),
    inside: characters.slice(visible[from], (visible[to - 1] as number) + 1),
    before: characters
      .slice((visible[(all[index - 1]?.from ?? 0) - 3] ?? -1) + 1, visible[from])
      .reverse(),
    after: characters.slice(
      (visible[to - 1] as number) + 1,
      visible[(all[index + 1]?.to ?? Infinity) + 2],
    ),
    bordering: characters.slice(
      visible[(all[index - 1]?.to ?? 0) - 1] ?? 0,
      visible[all[index + 1]?.from ?? Infinity],
    ),
  }));
}

/**
 * Whether a sentence's end was typed in the place of words that a colleague cut as well. Nothing but
 * space that its writer still had may lie between the two.
 *
 * @param beyond nearest first
 */
function tookAClashsPlace(edge: Character | undefined, beyond: Character[]): boolean {
  const { typed: key } = edge as Character;
  // A stamp may leave out a colleague's fresh words, but not the draft or its author's own.
  const isKnown = (typed: Key) => key.had.has(typed) && (typed.who === key.who || !typed.had.size);
  for (const { text, typed, deleted } of beyond) {
    if (deleted.some(({ who }) => who === key.who)) {
      if (deleted.some((each) => unaware(each, key))) return true;
    } else if (isKnown(typed) && !deleted[0] && text.trim() !== "") return false;
  }
  return false;
}

/**
 * The characters that somebody typed where they cut `least` or more, unaware of a colleague's key
 * there. Such a place lies between two letters of the draft that `endsPlace`.
 */
function typedOverAClash(
  characters: Character[],
  least: number,
  endsPlace: (each: Character) => boolean,
): Character[] {
  const places: Character[][] = [[]];
  for (const each of characters) {
    if (endsPlace(each) && !each.typed.had.size && each.text.trim() !== "") places.push([]);
    else places.at(-1)?.push(each);
  }
  return places.flatMap((place) => {
    const keys = place.flatMap(({ typed, deleted }) => [typed, ...deleted]);
    return place.filter(({ typed, deleted }) => {
      const cuts = place.flatMap((each) => each.deleted.filter(({ who }) => who === typed.who));
      const isContested = cuts.some((cut) => keys.some((key) => unaware(cut, key)));
      return !deleted[0] && typed.had.size > 0 && cuts.length >= least && isContested;
    });
  });
}

/** A shorter cut's place ends at any letter of the draft that its typist still had at every cut. */
function typedOverAShortClash(characters: Character[], who: number): Character[] {
  const cuts = characters.flatMap(({ deleted }) => deleted.filter((key) => key.who === who));
  const knewOf = (key: Key) => key.who === who || cuts.some(({ had }) => had.has(key));
  return typedOverAClash(characters, 1, ({ deleted }) => !deleted.some(knewOf)).filter(
    ({ typed }) => typed.who === who,
  );
}

const EDITS = ["type", "type", "delete", "hear", "look"];

test("a sentence is marked if there is a clash inside it, and only if one at least borders on it", () => {
  fc.assert(
    fc.property(scripts(...EDITS), (script) => {
      const { late, characters } = play(script, 400);
      const statuses = late.statuses();
      const typedOver = new Set([
        ...typedOverAClash(characters, 12, ({ deleted }) => !deleted[0]),
        ...[0, 1, 2].flatMap((who) => typedOverAShortClash(characters, who)),
      ]);

      for (const { from, text, inside, bordering, before, after } of sentencesIn(characters)) {
        if (haveClash(inside)) expect(statuses[from], `missed: ${text}`).toBe("unchecked");
        const isRetyped =
          tookAClashsPlace(inside[0], before) ||
          tookAClashsPlace(inside.at(-1), after) ||
          inside.some((each) => typedOver.has(each));
        if (!haveClash(bordering) && !isRetyped && !nobodyHadSentence(inside, bordering))
          expect(statuses[from], `false: ${text}`).toBeUndefined();
      }
    }),
    RUNS,
  );
});

test("the stamps of Java laptops miss no clash, and no check covers what its checker lacked", () => {
  fc.assert(
    fc.property(scripts(...EDITS, "check"), fc.constantFrom(0, 400), (script, reach) => {
      const { late, characters, checks } = play(script, reach);
      const statuses = late.statuses();

      for (const { from, text, inside } of sentencesIn(characters)) {
        if (haveClash(inside, checks)) expect(statuses[from], text).toBe("unchecked");
      }
      expect(late.check(true).marked()).toEqual([]);
    }),
    RUNS,
  );
});

/** Ben gets Cleo's "not" and goes on with his run, while Ana deletes that word. */
function marksOfARunBesideADelete(bensReach: number, between: string): string[] {
  const ana = new Reviewer("ana").rewrite(`[|It ${between}is 9.]`);
  const ben = new Reviewer("ben", bensReach).receive(ana);
  const cleo = new Reviewer("cleo").receive(ana);
  ben.rewrite("It [|really]");
  cleo.rewrite("is [|not ]");
  ana.receive(ben, cleo).rewrite("[not |]");
  ben.receive(cleo).rewrite("really[| ]");
  return ana.receive(ben).marked();
}

test.each([0, 400])(
  "a run that goes on beside words being deleted is marked (reach %i)",
  (reach) => {
    expect(marksOfARunBesideADelete(reach, "")).toEqual(["It really is 9."]);
  },
);

test("so is a run that goes on 600 characters from words being deleted", () => {
  expect(marksOfARunBesideADelete(400, "so ".repeat(200))).toHaveLength(1);
});

test("a wording that was on nobody's screen when they typed is marked", () => {
  fc.assert(
    fc.property(scripts(...EDITS), (script) => {
      const { late, characters, screens } = play(script, 400);
      const statuses = late.statuses();

      const unseen = sentencesIn(characters).filter(
        ({ text }) => !screens.some((screen) => screen.includes(text)),
      );

      expect(
        unseen.filter(({ from }) => !statuses[from]).map(({ text }) => text),
        JSON.stringify(late.text),
      ).toEqual([]);
    }),
    RUNS,
  );
});

test("so is one that is left when two words have come and gone", () => {
  const ana = new Reviewer("ana").rewrite("[|He is not guilty.]");
  const ben = new Reviewer("ben").receive(ana).rewrite("guilty[| yet]", "[not |]");
  const cleo = new Reviewer("cleo").receive(ana.rewrite("He [|really ]")).rewrite("[really |]");
  ana.receive(ben).rewrite("[ yet|]");

  expect(ana.receive(cleo).marked(), "no mark").toEqual(["He is guilty."]);
});

test("so is one that is left of a paste, until an editor checks it", () => {
  const ana = new Reviewer("ana").rewrite("[|He is.]");
  const ben = new Reviewer("ben").receive(ana).rewrite("is[| guilty or not]");
  const cleo = new Reviewer("cleo").receive(ana).rewrite("He [|really ]");
  ben.receive(cleo).rewrite("[ or not|]");
  cleo.rewrite("[really |]").receive(ben);

  expect(cleo.marked()).toEqual(["He is guilty."]);
  expect(cleo.check(true).marked()).toEqual([]);
});

/** Ana's replica, once "really" and "yet" have come and gone and Ben has deleted "not". */
function afterPassingWords(): Reviewer {
  const ana = new Reviewer("ana").rewrite("[|He is not guilty.]");
  const ben = new Reviewer("ben").receive(ana).rewrite("guilty[| yet]", "[not |]");
  const cleo = new Reviewer("cleo").receive(ana.rewrite("He [|really ]")).rewrite("[really |]");
  return ana.receive(ben).rewrite("[ yet|]").receive(cleo);
}

// See journal/bugs/editor/two-passing-words-hid-a-wording.md for these two.
knownBug("such a mark stays when a script changes the sentence", /mark went/, () => {
  const script = new Reviewer("script", 0).receive(afterPassingWords());
  expect(script.marked()).toEqual(["He is guilty."]);

  script.rewrite("guilty[|, police said]");

  expect(script.marked(), "mark went").toEqual(["He is guilty, police said."]);
});

knownBug("a wording is offered as somebody's only if they had its words", /never had/, () => {
  const ana = new Reviewer("ana").rewrite("[|He is not guilty.]");
  const ben = new Reviewer("ben").receive(ana).rewrite("[not |]");
  const cleo = new Reviewer("cleo").receive(ana.rewrite("He [|really ]"));
  cleo.rewrite("[really |]", "guilty[| yet]").receive(ben);

  const bens = cleo.wordings().find(({ users }) => users.includes("ben"));

  expect(bens).toBeDefined();
  expect(bens?.text, "Ben never had this").toBe("He is guilty.");
});

test("two people who each take back a word of their own get no mark", () => {
  const ana = new Reviewer("ana").rewrite("[|He is not guilty.]");
  const ben = new Reviewer("ben").receive(ana).rewrite("guilty[| yet]", "[ yet|]");
  ana.rewrite("He [|really ]", "[really |]");

  expect(ana.receive(ben).marked()).toEqual([]);
});

test("people who take turns get no mark, whatever they type, cut or move", () => {
  fc.assert(
    fc.property(scripts("type", "delete", "move"), (script) => {
      expect(play(script, 400, true).late.statuses()).toEqual({});
    }),
    RUNS,
  );
});

test.each([1, 4])(
  "screens that followed the edits have the marks of one that opens later (%i drafts)",
  (copies) => {
    fc.assert(
      fc.property(scripts(...EDITS, "move", "check"), (script) => {
        const { people, late } = play(script, 400, false, DRAFT.repeat(copies));

        for (const person of people) {
          expect(person.receive(late).statuses()).toEqual(late.statuses());
          expect(person.marked()).toEqual(late.marked());
        }
      }),
      RUNS,
    );
  },
);
