import { describe, expect, test } from "vitest";
import { deleting } from "../../src/page/review/edit-effects";
import { knownBug } from "../known-bug";
import { Reviewer } from "./support/reviewer";

const OLD = ["Smith was held.", "He is not a suspect.", "Police gave no details."];
const NEW = ["Smith was arrested.", "He is not a suspect yet.", "No details were given."];
const [OLD_TEXT, NEW_TEXT] = [OLD.join("\n"), NEW.join("\n")];

function desk(passage = OLD_TEXT, reach?: number): [Reviewer, Reviewer] {
  const cleo = new Reviewer("cleo", reach).rewrite(`[|It begins.\n${passage}\nIt ends.]`);
  return [new Reviewer("ana", reach).receive(cleo), new Reviewer("ben", reach).receive(cleo)];
}

/** The marks once all have everything, which must be those of somebody who opens the story then. */
function agreed(...people: Reviewer[]): string[] {
  const late = new Reviewer("late").receive(...people);
  for (const person of people) expect(person.receive(late).statuses()).toEqual(late.statuses());
  return late.marked();
}

/** Types before the last line, key by key. */
function type(writer: Reviewer, keys: string, secondsEach = 0.2): void {
  for (const key of keys) {
    writer.seconds += secondsEach;
    writer.splice(writer.text.lastIndexOf("\nIt ends."), 0, key);
  }
}

function lines(count: number, line: (index: number) => string): string[] {
  return Array.from({ length: count }, (_, index) => line(index));
}

describe.each([
  ["browsers", 400],
  ["Java laptops", 0],
])("between two %s, each new sentence of a retyped passage is marked", (_, reach) => {
  test.each([
    ["deletes a word", "[not |]"],
    ["adds a word", "a [|prime ]"],
    ["deletes a sentence", `[${OLD[1]}\n|]`],
  ])("if a colleague %s", (_, anasEdit) => {
    const [ana, ben] = desk(OLD_TEXT, reach);
    ana.rewrite(anasEdit);
    ben.rewrite(`[${OLD_TEXT}|${NEW_TEXT}]`);

    const marked = agreed(ana, ben).join("\n");

    for (const sentence of NEW) expect(marked).toContain(sentence);
    expect(marked).not.toMatch(/begins|ends/);
  });

  test("if both retype it", () => {
    const [ana, ben] = desk(OLD_TEXT, reach);
    const anas = ["Smith is free.", "He is a suspect.", "That is all."];
    ana.rewrite(`[${OLD_TEXT}\n|${anas.join("\n")}\n]`);
    ben.rewrite(`[${OLD_TEXT}\n|${NEW_TEXT}\n]`);

    expect(agreed(ana, ben).sort()).toEqual([...anas, ...NEW].sort());
  });

  test("if it is typed slowly, after a pause in which the hidden change arrives", () => {
    const [ana, ben] = desk(OLD_TEXT, reach);
    ben.rewrite(`[${OLD_TEXT}|]`).receive(ana.rewrite("[not |]"));
    ben.seconds += 600;
    for (const key of NEW_TEXT) {
      type(ben, key, 3);
      ana.receive(ben).marked();
    }

    expect(agreed(ana, ben)).toEqual(NEW);
  });

  test("if the old words are deleted one at a time", () => {
    const [ana, ben] = desk(OLD_TEXT, reach);
    ana.rewrite("is not [|now ]");
    for (const word of OLD_TEXT.split(/(?<=\s)/).reverse()) {
      const end = ben.text.lastIndexOf("\nIt ends.");
      ben.splice(end - word.length, word.length, "");
    }
    type(ben, NEW_TEXT);

    expect(agreed(ana, ben).join("\n")).toContain(NEW_TEXT);
  });

  test("if it had been moved first", () => {
    const [ana, ben] = desk(OLD_TEXT, reach);
    ana.rewrite("[not |]");
    ben.rewrite(`[${OLD_TEXT}\n|]`, `ends.[|\n${OLD_TEXT}]`, `[${OLD_TEXT}|${NEW_TEXT}]`);

    expect(agreed(ana, ben)).toEqual(NEW);
  });

  test("if one of them is deleted and typed again", () => {
    const [ana, ben] = desk(OLD_TEXT, reach);
    ana.rewrite("[not |]");
    const tail = NEW.slice(1).join("\n");
    ben.rewrite(`[${OLD_TEXT}|${NEW_TEXT}\n]`, `[${tail}\n|]`);
    type(ben, tail, 2);

    expect(agreed(ana, ben)).toEqual(NEW);
  });

  test("wherever it is moved afterwards", () => {
    const [ana, ben] = desk(OLD_TEXT, reach);
    ana.rewrite("[not |]");
    ben.rewrite(`[${OLD_TEXT}|${NEW_TEXT}]`, `[${NEW_TEXT}\n|]`, `ends.[|\n${NEW_TEXT}]`);
    // Sentences that were moved together have one mark.
    expect(agreed(ana, ben)).toEqual([NEW_TEXT]);

    ana.rewrite(`[\n${NEW[1]}|]`, `[|${NEW[1]}\n]`);
    expect(agreed(ana, ben)).toEqual([NEW[1], `${NEW[0]}\n${NEW[2]}`]);

    ben.check(true).rewrite(`[${NEW[1]}\n|]`, `given.[|\n${NEW[1]}]`);
    expect(agreed(ana, ben)).toEqual([]);
  });

  test("if the new words are typed before the old ones are deleted", () => {
    const [ana, ben] = desk(OLD_TEXT, reach);
    ana.rewrite("[not |]");
    type(ben, `\n${NEW_TEXT}`, 3);
    ben.rewrite(`[${OLD_TEXT}\n|]`);

    expect(agreed(ana, ben)).toEqual(NEW);
  });
});

test("a change that arrived too soon to be read marks the retyped passage", () => {
  const [ana, ben] = desk();
  ben.receive(ana.rewrite("[not |]"));
  const unread = ben.replica
    .stretches(0, ben.text.length)
    .flatMap((stretch) => stretch.deleted.map((deed) => deleting(stretch, deed)));
  const old = OLD_TEXT.replace("not ", "");
  ben.annotations.claimUnseen(unread, old.length + NEW_TEXT.length, "too-soon");
  ben.rewrite(`[${old}|${NEW_TEXT}]`);

  expect(agreed(ana, ben)).toEqual(NEW);
});

test("a change that arrives late marks sentences that are far from the old text", () => {
  const old = lines(150, (ward) => `Ward ${ward} has not voted for Lee.`);
  const anew = lines(150, (ward) => `Lee has not won in ward ${ward}.`);
  const [ana, ben] = desk(old.join("\n"));
  ben.rewrite(`[${old.join("\n")}|${anew.join("\n")}]`).marked();
  ana.rewrite("Ward 3 has [not |]");

  expect(agreed(ana, ben)).toEqual(anew);
});

test("a colleague's long addition inside the old passage does not keep the review busy", () => {
  const [ana, ben] = desk();
  const results = lines(300, (ward) => `Ward ${ward} has voted for Lee.\n`);
  ana.rewrite("[not |]", `held.\n[|${results.join("")}]`);
  ben.rewrite(`[${OLD_TEXT}\n|${NEW_TEXT}\n]`);

  expect(agreed(ana, ben)).toEqual(NEW);
});

test("a word in front of the old passage marks the first new sentence, though it lands on the last", () => {
  const [ana, ben] = desk();
  ben.rewrite("begins.\n[|Reportedly, ]");
  ana.rewrite(`[${OLD_TEXT}|${NEW_TEXT}]`);

  expect(agreed(ana, ben)).toContain(NEW[0]);
});

test("a change deep inside a long addition to a moved passage reaches every screen", () => {
  const [ana, ben] = desk();
  ana.rewrite(`held.\n[|${lines(30, (ward) => `Ward ${ward} has voted.\n`).join("")}]`);
  ben.rewrite(`[${OLD_TEXT}\n|]`, `ends.[|\n${OLD_TEXT}]`);
  const dan = new Reviewer("dan").receive(ana, ben).check(true);
  expect(dan.marked()).toEqual([]);

  ana.rewrite("Ward 15 has [|not ]");

  expect(agreed(dan, ana, ben)).toContain(OLD[0]);
});

describe("a check of a retyped sentence", () => {
  function clash() {
    const [ana, ben] = desk();
    ben.rewrite(`[${OLD_TEXT}|${NEW_TEXT}]`);
    return [ana, ben, new Reviewer("dan").receive(ana.rewrite("[not |]"), ben)] as const;
  }

  test("does not cover the others", () => {
    const [ana, ben, dan] = clash();
    const at = dan.text.indexOf(NEW[2] as string);

    dan.check(true, { from: at, to: at + 1 });

    expect(agreed(ana, ben, dan)).toEqual(NEW.slice(0, 2));
  });

  test("outlasts later edits in turn, and lapses with another change to the old passage", () => {
    const [ana, ben, dan] = clash();
    ben.receive(dan.check(true)).rewrite("a [|prime ]");
    expect(agreed(ben, dan)).toEqual([]);

    ana.rewrite("[held|freed]");

    expect(agreed(ana, ben, dan)).toContain("He is not a prime suspect yet.");
  });
});

describe("a retyped passage has no mark", () => {
  test("if its writer had seen the change", () => {
    const [ana, ben] = desk();
    ben.receive(ana.rewrite("[not |]")).rewrite(`[${OLD_TEXT.replace("not ", "")}|${NEW_TEXT}]`);

    expect(agreed(ana, ben)).toEqual([]);
  });

  test("if the colleague changed only the lines beside it", () => {
    const [ana, ben] = desk();
    ana.rewrite("[begins|starts]", "[ends|stops]");
    ben.rewrite(`[${OLD_TEXT}|${NEW_TEXT}]`);

    expect(agreed(ana, ben)).toEqual([]);
  });

  test.each(["held", "begins"])("if the colleague added a whole line after '%s'", (word) => {
    const [ana, ben] = desk();
    ana.rewrite(`${word}.\n[|He is 40.\n]`);
    ben.rewrite(`[${OLD_TEXT}\n|${NEW_TEXT}\n]`);

    expect(agreed(ana, ben)).toEqual([]);
  });

  const story = lines(40, (ward) => `Ward ${ward} has not voted for Lee.`);
  const pasteOver = (ward: number) => {
    const [ana, ben] = desk(story.join("\n"));
    ana.rewrite("Ward 7 has [not |]");
    const revised = story.with(ward, "Lee has not won here.");
    return agreed(ana, ben.rewrite(`[${story.join("\n")}|${revised.join("\n")}]`));
  };

  test("on sentences that are as they were", () => {
    expect(pasteOver(7)).toEqual(["Lee has not won here.", story.at(-1)]);
  });

  test("on those, when somebody later edits them in turn", () => {
    const [ana, ben] = desk(story.join("\n"));
    ana.rewrite("Ward 7 has [not |]");
    ben.rewrite(`[${story.join("\n")}|${story.with(7, "Lee has not won here.").join("\n")}]`);
    ana.receive(ben).check(true).rewrite("Ward 20 has [not |]", "[Ward 21|Soho]");
    ben.receive(ana).rewrite("Ward 22 has [|still ]");

    expect(agreed(ana, ben)).toEqual([]);
  });

  test("on reworded sentences, if the changed one has an exact copy", () => {
    expect(pasteOver(20)).toEqual([story[7], story.at(-1)]);
  });

  test("on what its writer goes on to write", () => {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite(`[${OLD_TEXT}|]`);
    const more = lines(40, (ward) => `Ward ${ward} has voted for Lee.`);
    type(ben, [...NEW, ...more].join("\n"));

    const marked = agreed(ana, ben);

    expect(marked.slice(0, 3)).toEqual(NEW);
    expect(marked).not.toContain(more[25]);
  });

  test("on what its writer goes on to write the next day", () => {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite(`[${OLD_TEXT}|]`).seconds += 86_400;
    const more = lines(40, (ward) => `Ward ${ward} has voted for Lee.`);
    for (const line of [...NEW, ...more]) {
      type(ben, `${line}\n`);
      ana.receive(ben).marked();
    }

    const marked = agreed(ana, ben);

    expect(marked.slice(0, 3)).toEqual(NEW);
    expect(marked).not.toContain(more[25]);
  });

  test("on a colleague's new sentence, which its writer edits the next day", () => {
    const [ana, ben] = desk();
    ana.rewrite(`[${OLD_TEXT}|${NEW_TEXT}]`);
    ben.rewrite(`[${OLD_TEXT}|]`).receive(ana).check(true).seconds += 86_400;
    ben.rewrite("a [|prime ]");

    expect(agreed(ana, ben)).toEqual([]);
  });

  knownBug("on what its writer adds the day after an editor's check", /a needless mark/, () => {
    const [ana, ben] = desk();
    ben.rewrite(`[${OLD_TEXT}|${NEW_TEXT}]`);
    ben.receive(ana.rewrite("[not |]").receive(ben).check(true)).seconds += 86_400;
    ben.rewrite("given.[| It rained.]");

    expect(agreed(ana, ben), "a needless mark").toEqual([]);
  });

  test("on a figure that was checked, and is then replaced in turn", () => {
    const [ana, ben] = desk("At least 12 died.");
    ana.rewrite("[12|13]");
    ben.rewrite("[12|14]").receive(ana).rewrite("[13|]").check(true);
    for (const edit of ["[14|15]", "[15|16]"]) expect(agreed(ana, ben.rewrite(edit))).toEqual([]);
  });

  test("on what follows a slip that was mended beside a colleague's word", () => {
    const [ana, ben] = desk("He left");
    ana.rewrite("left[| early]");
    ben.rewrite("left[|,]", "[,|]", "left[|. It rained. Nobody came. So it goes]");

    expect(agreed(ana, ben)).not.toContain("Nobody came.");
  });

  test("on what its writer adds beyond the next old sentence", () => {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite(`[${OLD_TEXT}|${NEW_TEXT}]`, "ends.[|\nMore follows.]", "[|Urgent.\n]");

    expect(agreed(ana, ben)).toEqual(NEW);
  });
});

describe("the sentence that lost a colleague's correction is marked", () => {
  const DENIAL = "Police do not suspect him.";
  const anew = NEW.with(1, DENIAL).join("\n");
  const expectMark = (sentence: string, ...people: Reviewer[]) => {
    const marked = agreed(...people).join("\n");
    expect(marked, "the correction is lost without a mark").toContain(sentence);
  };

  function retypeVerdict(verdict: string): void {
    const [ana, ben] = desk(verdict);
    ana.rewrite("[Not |]");
    ben.rewrite(`[${verdict}|He was found not guilty. The jury took an hour. He left.]`);
    expectMark("He was found not guilty.", ana, ben);
  }

  test("if the old words had 12 characters", () => retypeVerdict("Not guilty!!"));
  test("if they had 11", () => retypeVerdict("Not guilty."));

  test("if they were one digit, and its writer typed on", () => {
    const [ana, ben] = desk("The toll is 5");
    ana.rewrite("[5|6]");
    type(ben.rewrite("[5|]"), "rising. Police count 5 dead. More follows");
    expectMark("Police count 5 dead.", ana, ben);
  });

  test("on every screen, if two colleagues cut a stop and only one had the word before it", () => {
    const [ana, ben] = desk("It is 9.");
    const dan = new Reviewer("dan").receive(ben);
    ana.receive(ben.rewrite("9[| now]")).rewrite("[ now.|]");
    dan.rewrite("9[.|]");
    ben.rewrite("[ now.|, they say. It is late now. So it goes.]");
    expectMark("It is late now.", ana, ben, dan.receive(ben));
  });

  test.each([
    ["the next day", ["[Not guilty.|]", "begins.\n[|It is over. He is not guilty. He left.]"]],
    ["first", ["guilty.[| It is over. He is not guilty. He left.]", "[Not guilty.|]"]],
  ])("if they were short, and it was typed %s", (_, edits) => {
    const [ana, ben] = desk("Not guilty.");
    ana.rewrite("[Not |]");
    for (const edit of edits) ben.rewrite(edit).seconds += 86_400;
    expectMark("He is not guilty.", ana, ben);
  });

  function retypeLater(seconds: number, sentencesElsewhere: number): void {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite(
      `[${OLD_TEXT}|]`,
      `ends.[|${" More of it follows here.".repeat(sentencesElsewhere)}]`,
    );
    ben.seconds += seconds;
    ben.rewrite(`begins.\n[|${anew}]`);
    expectMark(DENIAL, ana, ben);
  }

  test("if it is typed within an hour and a few sentences", () => retypeLater(3_500, 10));
  test("if it is typed over an hour after the cut", () => retypeLater(3_700, 1));
  test("if its writer first wrote much elsewhere", () => retypeLater(120, 30));

  test("if it is typed the next day, key by key, over a placeholder, in a new tab", () => {
    const [ana, ben] = desk();
    ben.rewrite(`[${OLD_TEXT}|TK]`).receive(ana.rewrite("[not |]"));
    const tab = new Reviewer("ben", 400, "0000000000000002").receive(ben);
    tab.seconds += 86_400;
    tab.rewrite("[TK|]");
    for (const key of anew) {
      type(tab, key);
      ana.receive(tab).marked();
    }
    expectMark(DENIAL, ana, ben, tab);
  });

  test("if its writer first wrote much in the next paragraph, which was new", () => {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite("details.[|\nMore:]", `[${OLD_TEXT}|]`);
    type(ben, " More of it follows here.".repeat(40));
    expectMark(DENIAL, ana, ben.rewrite(`begins.\n[|${anew}]`));
  });

  test("if it is typed late and then moved", () => {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite(`[${OLD_TEXT}|]`).seconds += 3_700;
    ana.receive(ben.rewrite("begins.\n[|Now: ]")).marked();
    ben.rewrite(`Now: [|${anew}]`, `[${anew}|]`, `ends.[|\n${anew}]`);
    expectMark(DENIAL, ana, ben);
  });

  test("if it is typed over an hour before the cut", () => {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite(`details.[|\n${anew}]`).seconds += 3_700;
    expectMark(DENIAL, ana, ben.rewrite(`[${OLD_TEXT}\n|]`));
  });

  knownBug("if its writer first wrote much in that very place", /without a mark/, () => {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    type(ben.rewrite(`[${OLD_TEXT}|]`), `${"More of it follows here. ".repeat(30)}${anew}`);
    expectMark(DENIAL, ana, ben);
  });

  function typeLongBeforeTheCut(sentencesElsewhere: number): void {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite(
      `details.[|\n${anew}]`,
      `ends.[|${" More of it follows here.".repeat(sentencesElsewhere)}]`,
    );
    ben.seconds += 120;
    expectMark(DENIAL, ana, ben.rewrite(`[${OLD_TEXT}\n|]`));
  }

  test("if it is typed 250 keys before the cut", () => typeLongBeforeTheCut(10));
  knownBug("if it is typed 750 keys before the cut", /without a mark/, () =>
    typeLongBeforeTheCut(30),
  );

  const moreLines = (characters: number) => "\nMore of it follows here.".repeat(characters / 25);

  function retypeLateBeside(characters: number): void {
    const [ana, ben] = desk();
    ana.rewrite("[not |]").receive(ben.rewrite(`[${OLD_TEXT}|]`));
    ben.receive(ana.rewrite(`begins.\n[|${moreLines(characters)}]`)).seconds += 3_700;
    expectMark(DENIAL, ana, ben.rewrite(`begins.\n[|${anew}]`));
  }

  test("if it is typed late, beside 17,500 new characters", () => retypeLateBeside(17_500));
  knownBug("if it is typed late, beside 22,500", /without a mark/, () => retypeLateBeside(22_500));

  function retypeAndWriteOn(characters: number): void {
    const [ana, ben] = desk();
    ana.rewrite("[not |]");
    ben.rewrite(`[${OLD_TEXT}|${anew}]`, `given.[|${moreLines(characters)}]`);
    expectMark(DENIAL, ana, ben);
  }

  test("if 17,500 characters are then written after it", () => retypeAndWriteOn(17_500));
  knownBug("if 22,500 are", /without a mark/, () => retypeAndWriteOn(22_500));

  function typeOverPlaceholder(placeholder: string): void {
    const [ana, ben] = desk(placeholder);
    ana.rewrite(`[${placeholder}|Guilty. ]`);
    ben.rewrite(`[${placeholder}|It is over. He is not guilty. He left.]`);
    expectMark("He is not guilty.", ana, ben);
  }

  test("if it is typed over two letters", () => typeOverPlaceholder("TK"));
  knownBug("if it is typed over nothing but signs", /without a mark/, () =>
    typeOverPlaceholder("??"),
  );

  const RETYPE_AND_MOVE = [`[${OLD_TEXT}|${anew}]`, `[${anew}\n|]`, `ends.[|\n${anew}]`];
  const MOVE_AND_RETYPE = [`[${OLD_TEXT}\n|]`, `ends.[|\n${OLD_TEXT}]`, `[${OLD_TEXT}|${anew}]`];

  function editAfterCutting(contested: number, edits: string[]): void {
    const tally = lines(contested, (ward) => `Ward ${ward} has not voted for Lee.`).join("\n");
    const [ana, ben] = desk(`${OLD_TEXT}\nThe results:\n${tally}`);
    ana.rewrite("is [not |]", ...lines(contested, (ward) => `Ward ${ward} has [not |]`));
    ben.rewrite(`[${tally}\n|]`, ...edits);
    expectMark(DENIAL, ana, ben);
  }

  test(
    "if it is moved after 200 contested sentences were cut",
    () => editAfterCutting(200, RETYPE_AND_MOVE),
    60_000,
  );
  test("if it is moved after 260 were", () => editAfterCutting(260, RETYPE_AND_MOVE), 60_000);
  knownBug(
    "if the old passage was moved after 260 were, and then retyped",
    /without a mark/,
    () => editAfterCutting(260, MOVE_AND_RETYPE),
    60_000,
  );
});
