import { describe, expect, test } from "vitest";
import { ClashScan } from "../../src/page/review/clash-scan";
import { typing } from "../../src/page/review/edit-effects";
import { sentencesOf } from "../../src/page/review/sentences";
import type { AttributedText } from "../../src/text";
import { Reviewer } from "./support/reviewer";

const FIRST = "Mr. Lee said he is gilty of thee theft.";
const SECOND = "The court sits in May.";
const THIRD = "More follows";
const DRAFT = `${FIRST} ${SECOND}\n${THIRD}`;

function desk(draft = DRAFT, reach?: number): [Reviewer, Reviewer, Reviewer] {
  const cleo = new Reviewer("cleo", reach);
  cleo.splice(0, 0, draft);
  return [new Reviewer("ana", reach).receive(cleo), new Reviewer("ben", reach).receive(cleo), cleo];
}

/** The marks once all have everything, which must be those of somebody who opens the story then. */
function agreed(...people: Reviewer[]): string[] {
  const marked = new Reviewer("late").receive(...people).marked();
  for (const person of people) expect(person.receive(...people).marked()).toEqual(marked);
  return marked;
}

const first = (old: string, wanted: string) => [FIRST.replace(old, wanted)];

describe.each([
  ["browsers", 400],
  ["Java laptops", 0],
])("between two %s", (_, reach) => {
  test.each([
    ["both fix one word", "[gilty|guilty]", "[gilty|innocent]", first("gilty", "guiltyinnocent")],
    [
      "they change both ends of a sentence",
      "[Mr.|Ms.]",
      "[theft|fraud]",
      ["Ms. Lee said he is gilty of thee fraud."],
    ],
    ["each takes out a different letter", "th[e|]", "the[e|]", first("thee", "th")],
    [
      "one writes inside what the other cuts",
      "[is gilty of |]",
      "is [|not ]",
      first("is gilty of", "not"),
    ],
    ["one replaces what the other cuts", "[gilty|guilty]", "[gilty|]", first("gilty", "guilty")],
    [
      "one cuts the first word",
      "[The |]",
      "[May|June]",
      ["Mr. Lee said he is gilty of thee theft. court sits in June."],
    ],
    [
      "one cuts the first words",
      "[Mr. |]",
      "[gilty|guilty]",
      ["Lee said he is guilty of thee theft."],
    ],
    ["one cuts the last word of a line", "[ follows|]", "[More|Nothing]", ["Nothing"]],
    [
      "one joins two sentences",
      "theft[. The|, and the]",
      "[May|June]",
      ["Mr. Lee said he is gilty of thee theft, and the court sits in June."],
    ],
    ["one splits a sentence", "said[ |\n]", "is [|not ]", ["he is not gilty of thee theft."]],
    ["one writes in a sentence that the other cuts", `[${SECOND}|]`, "sits [|Monday ]", ["Monday"]],
    [
      "one joins two sentences by a cut, and the other cuts the first",
      "said [he is gilty of thee theft. The |]",
      `[${FIRST} |]`,
      ["court sits in May."],
    ],
    [
      "both retype a sentence and its line break",
      `[${SECOND}\n|It sits in June.\n]`,
      `[${SECOND}\n|It sits in July.\n]`,
      ["It sits in June.", "It sits in July."],
    ],
    [
      "one retypes a sentence and its space, and the other cuts words from it",
      `[${FIRST} |He is guilty. ]`,
      "[ of thee theft|]",
      ["He is guilty."],
    ],
    [
      "one changes the first word, and the other splits the sentence",
      "[The|No]",
      "sits [|\n]",
      ["No court sits"],
    ],
    [
      "one splits a sentence before a name, with new lines",
      "sits in [|\nOne.\nTwo.\n]",
      "May[| 2027]",
      ["May 2027."],
    ],
    ["both cut the same word", "[gilty |]", "[gilty |]", []],
    ["they change neighbouring sentences", "[theft|fraud]", "[The court|A jury]", []],
    ["one cuts the sentence before", `[${FIRST} |]`, "[The court|A jury]", []],
    ["one cuts the sentence after", `[ ${SECOND}|]`, "[theft|fraud]", []],
    ["one cuts the line before", `[ ${SECOND}\n|\n]`, "[More|Nothing]", []],
    ["one adds a sentence before", "theft. [|He wept. ]", "[May|June]", []],
    ["one adds a line after", "follows[|\nEnds]", "[More|Nothing]", []],
    ["each adds a sentence", "May.[| Ana wrote this.]", "May.[| Ben wrote that.]", []],
    ["each adds a paragraph", "follows[|\nAna's]", "follows[|\nBen's]", []],
  ])("when %s", (_, anasEdit, bensEdit, marked) => {
    const [ana, ben] = desk(DRAFT, reach);
    ana.rewrite(anasEdit);
    ben.rewrite(bensEdit);
    expect([...ana.marked(), ...ben.marked()]).toEqual([]);

    expect(agreed(ana, ben)).toEqual(marked);
  });

  test("taking turns is never marked, though an earlier stamp named only part of a burst", () => {
    const [ana, ben, cleo] = desk(DRAFT, reach);
    const type = (keys: string) => {
      for (const key of keys) ana.splice(ana.text.length, 0, key);
    };
    type(" at");
    ben.receive(ana).rewrite("[Mr.|Ms.]");
    type(" nooon");
    cleo.receive(ana, ben).rewrite("no[o|]");

    expect(agreed(ana, ben, cleo)).toEqual([]);
  });

  const MOVE = [`[${FIRST} |]`, `follows[|\n${FIRST}]`];

  test.each([
    ["cut first", MOVE],
    ["copied first", MOVE.toReversed()],
    ["moved on again", [...MOVE, `[\n${FIRST}|]`, `May.[| ${FIRST}]`]],
  ])("a delete inside a passage that was %s marks the passage where it now is", (_, move) => {
    const [ana, ben] = desk(DRAFT, reach);
    ana.rewrite("[ of thee theft|]");
    for (const step of move) ben.rewrite(step);

    expect(agreed(ana, ben)).toEqual([FIRST]);
  });

  test("a fix inside a moved passage is marked where it stayed and where the passage went", () => {
    const [ana, ben] = desk(DRAFT, reach);
    ana.rewrite("is [|not ]");
    ben.rewrite(...MOVE);

    expect(agreed(ana, ben)).toEqual([`not ${SECOND}`, FIRST]);
  });

  test("a paste that comes after the colleague's delete has arrived is marked", () => {
    const [ana, ben] = desk(DRAFT, reach);
    ana.rewrite("[ of thee theft|]");
    ben.rewrite(MOVE[0] as string);
    expect(agreed(ana, ben)).toEqual([]);

    ben.rewrite(MOVE[1] as string);

    expect(agreed(ana, ben)).toEqual([FIRST]);
    expect(ben.wordings()).toMatchObject([{ users: ["ana"], text: "Mr. Lee said he is gilty." }]);
  });

  test("a paragraph that both moved has one mark on each copy, and either can be removed", () => {
    const paragraph = `${FIRST} ${SECOND}`;
    const [ana, ben] = desk(`${DRAFT}\nEnds`, reach);
    ana.rewrite(`[${paragraph}\n|]`, `follows[|\n${paragraph}]`);
    ben.rewrite(`[${paragraph}\n|]`, `Ends[|\n${paragraph}]`);

    expect(agreed(ana, ben)).toEqual([paragraph, paragraph]);
    expect(ana.wordings(1)).toMatchObject([{ text: "" }]);
  });

  test("moving a passage marks nothing, but a mark goes with it", () => {
    const [ana, ben, cleo] = desk(DRAFT, reach);
    ana.rewrite("[May|June]");
    ben.rewrite(...MOVE);
    expect(agreed(ana, ben)).toEqual([]);
    ana.rewrite("[The|A]");
    ben.rewrite("[court|jury]");

    cleo.receive(ana, ben).rewrite("[A jury sits in June.\n|]", "theft.[| A jury sits in June.]");

    expect(agreed(ana, ben, cleo)).toEqual(["A jury sits in June."]);
  });
});

describe("with more contested cuts than are followed", () => {
  const lines = Array.from({ length: 300 }, (_, index) => `Ward ${index} has not voted for Lee.`);
  const results = lines.join("\n");
  const draft = `${results}\n${DRAFT}`;

  test.each([
    ["in one cut", [results]],
    ["one by one", lines.toReversed()],
  ])("every sentence that was moved %s is marked, until it is checked", (_, passages) => {
    const [ana, ben] = desk(draft);
    for (const line of lines) ana.rewrite(line.replace(/not .*/, "[not |]"));
    for (const passage of passages) ben.rewrite(`[${passage}|]`, `follows[|\n${passage}]`);

    expect(agreed(ana, ben)).toEqual(lines);
    expect(agreed(ana.check(false), ben)).toEqual([]);
    expect(ben.marked("checked")).toEqual(lines);
    expect(ben.receive(ana.check(true)).marked("checked")).toEqual([]);
  });

  test("a later move is marked too, and its mark goes with it", () => {
    const [ana, ben, cleo] = desk(draft);
    for (const person of [ana, ben]) person.rewrite(`[${results}\n|]`);
    expect(agreed(ana, ben)).toEqual([]);

    ana.rewrite("[ of thee theft|]");
    ben.rewrite(`[${FIRST} |]`, `follows[|\n${FIRST}]`);
    expect(agreed(ana, ben)).toEqual([FIRST]);

    cleo.receive(ana, ben).rewrite(`[\n${FIRST}|]`, `May.[| ${FIRST}]`);
    expect(agreed(ana, ben, cleo)).toEqual([FIRST]);
  });
});

test("a slip that was taken back before anyone saw it is not marked", () => {
  const [ana, ben] = desk();
  ana.rewrite("g[|u]");
  ben.rewrite("gilty[|x]", "gilty[x|]");

  expect(agreed(ana, ben)).toEqual([]);
});

test("typing on into a tunnel is marked with what a colleague does to that sentence", () => {
  const [ana, ben] = desk();
  ana.rewrite("is [|n]");
  ben.receive(ana).rewrite("[theft|fraud]");
  for (const key of "ot ") ana.splice(ana.text.indexOf("gilty"), 0, key);

  expect(agreed(ana, ben)).toEqual(["Mr. Lee said he is not gilty of thee fraud."]);
});

test("going on with my own words after a colleague's turn is not marked", () => {
  const [ana, ben] = desk();
  ana.rewrite("follows[| at]");
  ben.receive(ana).rewrite("May.\n[|URGENT: ]");
  ana.receive(ben).rewrite("at[| ]");

  expect(agreed(ana, ben)).toEqual([]);
});

test("a colleague's change that arrives in the middle of a slowly typed word is marked", () => {
  const [ana, ben] = desk();
  ana.rewrite("is [|n]");
  ana.receive(ben.receive(ana).rewrite("[said|denied]"));
  for (const key of "ot ") {
    ana.seconds += 0.5;
    ana.splice(ana.text.indexOf("gilty"), 0, key);
  }

  expect(agreed(ana, ben)).toEqual(["Mr. Lee denied he is not gilty of thee theft."]);
});

test("a clash is found among more unseen authors than the concurrency index lists", () => {
  const [ana, ben, cleo] = desk();
  const hub = new Reviewer("hub").receive(cleo);
  for (let crowd = 0; crowd < 600; crowd++) {
    hub.receive(new Reviewer(`u${crowd}`).receive(cleo).rewrite("follows[|\nA line]"));
  }
  ana.rewrite("[said|denied]");
  ben.rewrite("is [|not ]");

  expect(hub.receive(ana, ben).marked()).toEqual(["Mr. Lee denied he is not gilty of thee theft."]);
});

test("a clash is found across hundreds of deleted stretches", () => {
  const [ana, ben] = desk();
  for (let slip = 0; slip < 300; slip++) ana.rewrite("he [|x]", "he [x|]");
  ben.receive(ana).rewrite("is [|not ]");
  ana.rewrite("[said|denied]");

  expect(agreed(ana, ben)).toEqual(["Mr. Lee denied he is not gilty of thee theft."]);
});

test("in a huge sentence, two close changes have one mark wherever its parts are cut", () => {
  const words = Array.from({ length: 4_000 }, (_, index) => `w${index}`);
  const draft = words.join(" ");
  const cuts = sentencesOf(draft).filter(({ runsOn }) => runsOn);
  expect(cuts.length).toBeGreaterThan(10);

  for (const { to } of cuts.slice(0, 10)) {
    const [ana, ben] = desk(draft);
    ana.splice(to - 50, 0, "A");
    ben.splice(to + 50, 0, "B");

    expect(agreed(ana, ben)).toEqual([expect.stringMatching(/A.*B/)]);
  }
});

test.each([", ", ". "])("a live tally whose entries end in '%s' has one mark", (end) => {
  const [hub] = desk("Tally: ");
  const typists = Array.from({ length: 30 }, (_, index) => new Reviewer(`t${index}`, 0));
  for (let round = 0; round < 20; round++) {
    for (const typist of typists) {
      typist.receive(hub).splice(typist.text.length, 0, round % 2 ? `${round}${end}` : "Ward ");
    }
    hub.receive(...typists);
    hub.marked();
  }
  for (const typist of typists.slice(0, 2)) {
    const { text } = typist.receive(hub);
    for (const { index } of [...text.matchAll(/\d\d/g)].reverse()) typist.splice(index, 0, "1");
  }

  expect(hub.receive(...typists).marked()).toHaveLength(1);
  expect(hub.check(true).marked()).toEqual([]);
  expect(hub.marked("checked")).toEqual([]);
});

test("a scan ends though its finder's places depend on where it looks", () => {
  const [ana] = desk("x".repeat(10_000));
  const scan = new ClashScan(ana.story, (range) => {
    const found = [];
    for (let from = range.from; from < range.to; from += 300)
      found.push({ from, to: Math.min(from + 300, range.to), finding: true });
    return { searched: range, settled: range.to, found };
  });

  for (const sweep of [1, 2]) {
    ana.splice(0, 0, "y".repeat(77 * sweep));
    scan.sweep();
    for (let steps = 0; steps < 20; steps++) scan.step();

    expect(scan.finished).toBe(true);
    expect(scan.places.at(-1)?.to).toBe(ana.text.length);
  }
});

describe("a check", () => {
  function clash() {
    const [ana, ben, cleo] = desk();
    ana.rewrite("[said|denied]");
    ben.rewrite("is [|not ]");
    return [ana.receive(ben), ben.receive(ana), cleo] as const;
  }

  test("reaches everybody, and only an editor's clears the mark for the sign-off", () => {
    const [ana, ben] = clash();

    expect(ben.receive(ana.check(false)).statuses()).toEqual({ 0: "checked" });
    expect(ana.receive(ben.check(true)).statuses()).toEqual({ 0: "cleared" });
  });

  test("outlasts later edits in turn, and lapses with one that its checker had not seen", () => {
    const [ana, ben, cleo] = clash();
    cleo.rewrite("[theft|fraud]");
    ben.receive(ana.check(true)).rewrite("[Mr.|Ms.]");
    expect(ana.receive(ben).statuses()).toEqual({ 0: "cleared" });

    expect(ana.receive(cleo).statuses()).toEqual({ 0: "unchecked" });
  });

  test("of one sentence does not cover another", () => {
    const [ana, ben] = desk();
    ana.rewrite("[May|June]", "[said|denied]");
    ben.rewrite("[The|A]", "is [|not ]");

    ana.receive(ben).check(true, { from: 0, to: 1 });

    expect(agreed(ana, ben)).toEqual(["A court sits in June."]);
  });

  test("that is junk, or claims steps that do not exist, clears nothing", () => {
    const [ana, ben] = clash();
    const all = (to: unknown) =>
      ["ana", "ben", "cleo"].map((user) => [user, "0000000000000001", 0, to]);
    const bodies = [
      ...[2 ** 28, 1e300, -1, "9", null, 1.5].map((to) => JSON.stringify({ check: all(to) })),
      ...[
        "",
        "null",
        "7",
        '"check"',
        "[".repeat(8_000),
        '{"check":{"length":1e9}}',
        '{"check":[7]}',
      ],
      ...[
        '{"check":["ab"]}',
        '{"check":[["","",0,1]]}',
        '{"unseen":[],"steps":1e300,"reason":"undo"}',
      ],
    ];
    for (const body of bodies) ben.replica.annotate(ben.author, true, body);

    expect(ana.receive(ben).statuses()).toEqual({ 0: "unchecked" });
  });
});

describe("one click keeps", () => {
  const offered = (anasEdit: string, bensEdit: string) => {
    const [ana, ben] = desk();
    const wordings = ana.rewrite(anasEdit).receive(ben.rewrite(bensEdit)).wordings();
    return Object.fromEntries(wordings.map(({ users, text }) => [users.join(), text]));
  };

  test("either person's wording", () => {
    expect(offered("[said|denied]", "is [|not ]")).toEqual({
      ana: first("said", "denied")[0],
      ben: first("is", "is not")[0],
    });
  });

  test("one copy of the same fix", () => {
    expect(offered("[gilty|guilty]", "[gilty|guilty]")).toEqual({
      "ana,ben": first("gilty", "guilty")[0],
    });
  });

  test("whole words, though one person had seen the start of the other's", () => {
    const [ana, ben] = desk();
    ben.rewrite("is [|n]");
    ana.receive(ben).rewrite("[said|denied]");
    ben.rewrite("is n[|ot ]");

    const texts = ana
      .receive(ben)
      .wordings()
      .map(({ text }) => text);

    expect(texts.sort()).toEqual([...first("said", "denied"), ...first("is", "is not")]);
  });

  test("either side of an edit that came too soon after another", () => {
    const [ana, ben] = desk();
    ben.receive(ana.rewrite("[May|June]"));
    const at = ben.text.indexOf("June");
    const june = ben.replica.stretches(at + 1, at + 1)[0] as AttributedText;
    const all = { ...typing(june), first: 0 };
    ben.annotations.claimUnseen([all], 8, "too-soon");
    ben.rewrite("[June|July]");

    expect(agreed(ana, ben)).toEqual(["The court sits in July."]);
    expect(
      ana
        .wordings()
        .map(({ text }) => text)
        .sort(),
    ).toEqual(["The court sits in July.", "The court sits in June."]);
  });
});

test("a change in the middle of a retyped passage is marked there", () => {
  const old = "Smith was held.\nHe is not a suspect.\nPolice gave no details.";
  const [ana, ben] = desk(`It begins.\n${old}\nIt ends.`);
  ana.rewrite("[not |]");
  ben.rewrite(`[${old}|Smith was arrested.\nHe is not a suspect yet.\nNo details were given.]`);

  const marked = agreed(ana, ben);

  expect(marked).not.toEqual([]);
  expect(marked, "marked elsewhere").toContain("He is not a suspect yet.");
});
