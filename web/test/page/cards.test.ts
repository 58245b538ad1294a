import { describe, expect, test } from "vitest";
import { merged, Reviewer } from "./support/reviewer";

const FIRST = "Mr. Lee said he is gilty of thee theft.";
const SECOND = "The court sits in May.";
const THIRD = "More follows";
const DRAFT = `${FIRST} ${SECOND}\n${THIRD}`;

function desk(draft = DRAFT, reach?: number): [Reviewer, Reviewer, Reviewer] {
  const cleo = new Reviewer("cleo", reach);
  cleo.splice(0, 0, draft);
  return [new Reviewer("ana", reach).receive(cleo), new Reviewer("ben", reach).receive(cleo), cleo];
}

const agreed = (...people: Reviewer[]) => merged(...people).underlined();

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
    [
      "one splits a sentence",
      "said[ |\n]",
      "is [|not ]",
      ["Mr. Lee said\nhe is not gilty of thee theft."],
    ],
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
      ["It sits in June.\nIt sits in July."],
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
      ["No court sits \nin May."],
    ],
    [
      "one splits a sentence before a name, with new lines",
      "sits in [|\nOne.\nTwo.\n]",
      "May[| 2027]",
      ["The court sits in \nOne.\nTwo.\nMay 2027."],
    ],
    ["both cut the same word", "[gilty |]", "[gilty |]", first("gilty ", "")],
    ["they change neighbouring sentences", "[theft|fraud]", "[The court|A jury]", []],
    ["one cuts the sentence before", `[${FIRST} |]`, "[court|jury]", []],
    ["one writes at the edge of a cut", `[${FIRST} |]`, "[The court|A jury]", ["A jury"]],
    ["one cuts the sentence after", `[ ${SECOND}|]`, "[theft|fraud]", []],
    ["one cuts the line before", `[ ${SECOND}\n|\n]`, "[follows|later]", []],
    ["one adds a sentence before", "theft. [|He wept. ]", "[May|June]", []],
    ["one adds a line after", "follows[|\nEnds]", "[More|Nothing]", []],
    [
      "each adds a sentence",
      "May.[| Ana wrote this.]",
      "May.[| Ben wrote that.]",
      ["Ana wrote this. Ben wrote that."],
    ],
    ["each adds a paragraph", "follows[|\nAna's]", "follows[|\nBen's]", ["Ana's\nBen's"]],
  ])("when %s", (_, anasEdit, bensEdit, underlined) => {
    const [ana, ben] = desk(DRAFT, reach);
    ana.rewrite(anasEdit);
    ben.rewrite(bensEdit);
    expect([...ana.flagged(), ...ben.flagged()]).toEqual([]);

    expect(agreed(ana, ben)).toEqual(underlined);
  });

  test("taking turns opens no card, though an earlier stamp named only part of a burst", () => {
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
  ])("a delete inside a passage that was %s underlines the passage where it now is", (_, move) => {
    const [ana, ben] = desk(DRAFT, reach);
    ana.rewrite("[ of thee theft|]");
    for (const step of move) ben.rewrite(step);

    expect(agreed(ana, ben)).toEqual([FIRST]);
  });

  test("a fix inside a moved passage is underlined where it stayed and where the passage went", () => {
    const [ana, ben] = desk(DRAFT, reach);
    ana.rewrite("is [|not ]");
    ben.rewrite(...MOVE);

    expect(agreed(ana, ben)).toEqual([`not ${SECOND}`, FIRST]);
  });

  test("a paste that comes after the colleague's delete has arrived has a card", () => {
    const [ana, ben] = desk(DRAFT, reach);
    ana.rewrite("[ of thee theft|]");
    ben.rewrite(MOVE[0] as string);
    expect(merged(ana, ben).flagged()).toEqual([""]);

    ben.rewrite(MOVE[1] as string);

    expect(agreed(ana, ben)).toEqual([FIRST]);
    expect(ben.wordings()[0]).toMatchObject({ users: ["ana"], text: "Mr. Lee said he is gilty. " });
  });

  test("a paragraph that both moved has a card that underlines each copy", () => {
    const paragraph = `${FIRST} ${SECOND}`;
    const [ana, ben] = desk(`${DRAFT}\nEnds`, reach);
    ana.rewrite(`[${paragraph}\n|]`, `follows[|\n${paragraph}]`);
    ben.rewrite(`[${paragraph}\n|]`, `Ends[|\n${paragraph}]`);

    expect(agreed(ana, ben)).toEqual([FIRST, SECOND, FIRST, SECOND]);
  });

  test("moving a passage opens no card, but an underline goes with it", () => {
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

test("a slip that was taken back before anyone saw it has a card too", () => {
  const [ana, ben] = desk();
  ana.rewrite("g[|u]");
  ben.rewrite("gilty[|x]", "gilty[x|]");

  expect(agreed(ana, ben)).toEqual(first("gilty", "guilty"));
});

test("typing on into a tunnel shares a card with what a colleague does to that sentence", () => {
  const [ana, ben] = desk();
  ana.rewrite("is [|n]");
  ben.receive(ana).rewrite("[theft|fraud]");
  for (const key of "ot ") ana.splice(ana.text.indexOf("gilty"), 0, key);

  expect(agreed(ana, ben)).toEqual(["Mr. Lee said he is not gilty of thee fraud."]);
});

test("going on with my own words after a colleague's turn has no card", () => {
  const [ana, ben] = desk();
  ana.rewrite("follows[| at]");
  ben.receive(ana).rewrite("May.\n[|URGENT: ]");
  ana.receive(ben).rewrite("at[| ]");

  expect(agreed(ana, ben)).toEqual([]);
});

test("a colleague's change that arrives in the middle of a slowly typed word has a card", () => {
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

  expect(hub.receive(ana, ben).flagged()[0]).toBe("Mr. Lee denied he is not gilty of thee theft.");
});

test("a clash is found across hundreds of deleted stretches", () => {
  const [ana, ben] = desk();
  for (let slip = 0; slip < 300; slip++) ana.rewrite("he [|x]", "he [x|]");
  ben.receive(ana).rewrite("is [|not ]");
  ana.rewrite("[said|denied]");

  expect(agreed(ana, ben)).toEqual(["Mr. Lee denied he is not gilty of thee theft."]);
});

test("in a sentence with no end, two changes that are 8,000 characters apart have a card", () => {
  const [ana, ben] = desk(Array.from({ length: 4_000 }, (_, index) => `w${index}`).join(" "));
  ana.splice(5_000, 0, "A");
  ben.splice(13_000, 0, "B");

  expect(agreed(ana, ben)).toEqual([expect.stringMatching(/A.*B/)]);
});

test.each([", ", ". "])("a live tally whose entries end in '%s' has one card", (end) => {
  const [hub] = desk("Tally: ");
  const typists = Array.from({ length: 30 }, (_, index) => new Reviewer(`t${index}`, 0));
  for (let round = 0; round < 20; round++) {
    for (const typist of typists) {
      typist.receive(hub).splice(typist.text.length, 0, round % 2 ? `${round}${end}` : "Ward ");
    }
    hub.receive(...typists);
    hub.flagged();
  }
  for (const typist of typists.slice(0, 2)) {
    const { text } = typist.receive(hub);
    for (const { index } of [...text.matchAll(/\d\d/g)].reverse()) typist.splice(index, 0, "1");
  }

  expect(hub.receive(...typists).flagged()).toHaveLength(1);
  expect(hub.check(true).flagged()).toEqual([]);
  expect(hub.flagged("checked")).toEqual([]);
});

describe("a check", () => {
  const statusIn = (summary: string) => summary.split(" ")[0];

  function clash() {
    const [ana, ben, cleo] = desk();
    ana.rewrite("[said|denied]");
    ben.rewrite("is [|not ]");
    return [ana.receive(ben), ben.receive(ana), cleo] as const;
  }

  test("reaches everybody, and only an editor's closes the card for the sign-off", () => {
    const [ana, ben] = clash();

    expect(ben.receive(ana.check(false)).summary().map(statusIn)).toEqual(["checked"]);
    expect(ana.receive(ben.check(true)).summary().map(statusIn)).toEqual(["cleared"]);
  });

  test("outlasts later edits in turn, and lapses with one that its checker had not seen", () => {
    const [ana, ben, cleo] = clash();
    cleo.rewrite("[theft|fraud]");
    ben.receive(ana.check(true)).rewrite("[Mr.|Ms.]");
    expect(ana.receive(ben).summary().map(statusIn)).toEqual(["cleared"]);

    expect(ana.receive(cleo).summary().map(statusIn)).toEqual(["unchecked"]);
  });

  test.each([
    [true, true],
    [true, false],
    [false, true],
  ])(
    "that crosses a Keep leaves the card open until it is read again (editors: %s, %s)",
    (checks, keeps) => {
      const [ana, ben, cleo] = clash();
      ana.check(checks);
      ben.keep("ana", keeps);

      expect(ana.receive(ben).summary().map(statusIn)).toEqual(["unchecked"]);
      expect(ben.receive(ana).summary().map(statusIn)).toEqual(["unchecked"]);
      expect(ana.receive(cleo.receive(ben).check(true)).summary().map(statusIn)).toEqual([
        "cleared",
      ]);
    },
  );

  test("does not count for a wording that is kept after it", () => {
    const [ana, ben] = clash();

    ben.receive(ana.check(false)).keep("ana", true);

    const [card] = ana.receive(ben).cards("cleared");
    const checkers = ana.annotations.checkersOf(card?.steps ?? []).map(({ user }) => user);
    expect(new Set(checkers)).toEqual(new Set(["ben"]));
  });

  test("by release 0.1, which listed all that was typed and deleted in the sentence, still counts", () => {
    const [ana, ben] = clash();
    const steps = (user: string, ...ends: number[]) => [user, "0000000000000001", ...ends];
    const check = [steps("cleo", 0, 8, 12, FIRST.length), steps("ana", 0, 10), steps("ben", 0, 4)];

    ben.replica.annotate(ben.author, true, JSON.stringify({ check, at: 0 }));

    expect(ana.receive(ben).summary().map(statusIn)).toEqual(["cleared"]);
  });

  test("of one sentence does not cover another", () => {
    const [ana, ben] = desk();
    ana.rewrite("[May|June]", "[said|denied]");
    ben.rewrite("[The|A]", "is [|not ]");

    ana.receive(ben).check(true, ana.cards().slice(0, 1));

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

    expect(ana.receive(ben).summary().map(statusIn)).toEqual(["unchecked"]);
  });
});

describe("one click keeps", () => {
  /** The story after keeping each wording. */
  const kept = (reader: Reviewer) =>
    Object.fromEntries(reader.wordings().map((it) => [it.users.join(), reader.textWith(it)]));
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

  test("a figure whose last digit had been replaced, with its digits in order", () => {
    const [ana, ben] = desk("12 people were killed, police said.");
    ana.receive(ben.rewrite("1[2|3]")).rewrite("[police|medics]");
    ben.rewrite("13[|15]", "[13|]");

    expect(kept(merged(ana, ben))).toEqual({
      ana: "13 people were killed, medics said.",
      ben: "15 people were killed, police said.",
    });
  });

  test("an opening that was written in pieces and then deleted", () => {
    const [ana, ben] = desk("Macron said so.");
    ana.receive(ben.rewrite("[| evening, ]", "[|Tuesday]", "[|On ]")).rewrite("[so|no]");
    ben.rewrite("[On Tuesday evening, |]");

    expect(kept(merged(ana, ben)).ana).toBe("On Tuesday evening, Macron said no.");
  });

  test("a whole sentence that the other writer has split", () => {
    const [ana, ben] = desk("Two people were hurt, and the driver was arrested.");
    ana.rewrite("[Two|Three]");
    ben.rewrite("[, and the|. The]");

    expect(kept(merged(ana, ben))).toEqual({
      ana: "Three people were hurt, and the driver was arrested.",
      ben: "Two people were hurt. The driver was arrested.",
    });
  });

  test("a whole sentence whose first word has since been replaced", () => {
    const [ana, ben] = desk("12 died 😀 today.");
    ana.rewrite("[died|were hurt]").receive(ben.rewrite("[today|then]")).rewrite("[12|13]");

    expect(kept(ana)).toEqual({ ana: "12 were hurt 😀 today.", ben: "12 died 😀 then." });
  });

  test("only words that its writer had, among three writers", () => {
    const ana = new Reviewer("ana").rewrite("[|He is not guilty.]");
    const ben = new Reviewer("ben").receive(ana).rewrite("[not |]");
    const cleo = new Reviewer("cleo").receive(ana.rewrite("He [|really ]"));
    cleo.rewrite("[really |]", "guilty[| yet]").receive(ben);

    expect(kept(cleo)).toEqual({
      ana: "He really is not guilty.",
      ben: "He is guilty.",
      cleo: "He is not guilty yet.",
    });
  });

  test("a wording, and first names each later change that this would undo", () => {
    const [ana, ben] = desk("12 people died in the old mill.");
    ana.rewrite("[12|13]").receive(ben.rewrite("[12|14]"));
    const cleo = new Reviewer("cleo").receive(ana).rewrite("died[| on Monday]", "[old |]");
    ben.receive(cleo);

    expect(ben.wordings().map(({ undoes }) => undoes)).toEqual(
      Array(2).fill([
        { user: "cleo", did: "typed", text: " on Monday" },
        { user: "cleo", did: "deleted", text: "old " },
      ]),
    );
    expect(ana.wordings().flatMap(({ undoes }) => undoes)).toEqual([]);
  });

  test("no figure that ten writers had all replaced", () => {
    const [first] = desk("12 died.");
    const writers = Array.from({ length: 10 }, (_, index) =>
      new Reviewer(`u${index}`).receive(first).rewrite(`[12|2${index}]`),
    );

    const wordings = Object.entries(kept(first.receive(...writers)));

    expect(wordings.length).toBeGreaterThan(1);
    for (const [user, text] of wordings) expect(text).toBe(`2${user.slice(1)} died.`);
  });
});

test("a card on words that came and went stays when a script changes the sentence", () => {
  const ana = new Reviewer("ana").rewrite("[|He is not guilty.]");
  const ben = new Reviewer("ben").receive(ana).rewrite("guilty[| yet]", "[not |]");
  const cleo = new Reviewer("cleo").receive(ana.rewrite("He [|really ]")).rewrite("[really |]");
  const script = new Reviewer("script", 0).receive(ana.receive(ben).rewrite("[ yet|]"), cleo);

  script.rewrite("guilty[|, police said]");

  expect(script.flagged()).toEqual(["He is guilty, police said."]);
});

test("a card stays when all of its text is deleted", () => {
  const [ana, ben] = desk();
  ana.rewrite("[said|denied]").receive(ben.rewrite("is [|not ]"));

  ana.splice(0, ana.text.length, "");

  expect(merged(ana, ben).flagged()).toEqual([""]);
});

test("a checked card opens again when more arrives in the same gap, lines away", () => {
  const [ana, ben, cleo] = desk();
  ana.rewrite("follows[| “No,” she said.]");
  cleo.receive(ana, ben.rewrite("follows[|\nOne.\nTwo.]")).check(true);
  expect(cleo.flagged()).toEqual([]);

  ben.rewrite("Two.[|\nRuiz attacked it.]");

  expect(merged(cleo, ben).flagged()).toEqual([expect.stringContaining("Ruiz attacked it.")]);
});

test("each part of a transaction has its own card, and its own check", () => {
  const [ana, ben] = desk();
  ana.replica.transact(ana.author, 0, () => ana.rewrite("[said|denied]", "[May|June]"));
  ana.receive(ben.rewrite("is [|not ]", "[The|A]"));

  ana.check(true, ana.cards().slice(0, 1));

  expect(agreed(ana, ben)).toEqual(["A court sits in June."]);
});
