import { describe, expect, test } from "vitest";
import { merged, Reviewer } from "./support/reviewer";

const DENIAL = "Police do not suspect him.";
const OLD = "Smith was held.\nHe is not a suspect.\nPolice gave no details.";
const NEW = `Smith was arrested.\n${DENIAL}\nNo details were given.`;
const MORE = " More of it follows here.";

function desk(passage = OLD, reach?: number): [Reviewer, Reviewer] {
  const cleo = new Reviewer("cleo", reach).rewrite(`[|It begins.\n${passage}\nIt ends.]`);
  return [new Reviewer("ana", reach).receive(cleo), new Reviewer("ben", reach).receive(cleo)];
}

/** Types before the last line, key by key. */
function type(writer: Reviewer, keys: string): void {
  for (const key of keys) {
    writer.seconds += 0.2;
    writer.splice(writer.text.lastIndexOf("\nIt ends."), 0, key);
  }
}

describe.each([
  ["browsers", 400],
  ["Java laptops", 0],
])("between two %s, a correction to a passage that is retyped", (_, reach) => {
  test.each<[string, (ben: Reviewer, ana: Reviewer) => unknown]>([
    ["in one edit", (ben) => ben.rewrite(`[${OLD}|${NEW}]`)],
    ["key by key", (ben) => type(ben.rewrite(`[${OLD}|]`), NEW)],
    [
      "after the correction has arrived, hidden",
      (ben, ana) => type(ben.rewrite(`[${OLD}|]`).receive(ana), NEW),
    ],
    [
      "after much else in that very place",
      (ben) => type(ben.rewrite(`[${OLD}|]`), `${MORE.repeat(30)} ${NEW}`),
    ],
    [
      "750 keys before the old words are cut",
      (ben) => ben.rewrite(`details.[|\n${NEW}]`, `ends.[|${MORE.repeat(30)}]`, `[${OLD}\n|]`),
    ],
    [
      "beside 22,500 new characters",
      (ben, ana) => {
        ana.receive(ben.rewrite(`[${OLD}|]`)).rewrite(`begins.\n[|${MORE.repeat(900)}]`);
        ben.receive(ana).rewrite(`begins.\n[|${NEW}]`);
      },
    ],
    [
      "and followed by 22,500",
      (ben) => ben.rewrite(`[${OLD}|${NEW}]`, `given.[|${MORE.repeat(900)}]`),
    ],
    ["and then moved", (ben) => ben.rewrite(`[${OLD}|${NEW}]`, `[${NEW}\n|]`, `ends.[|\n${NEW}]`)],
  ])("%s has a card, which underlines the new sentence", (_, retype) => {
    const [ana, ben] = desk(OLD, reach);

    retype(ben, ana.rewrite("[not |]"));

    const late = merged(ana, ben);
    for (const reader of [late, ana, ben]) {
      expect(reader.underlined().join("\n")).toContain(DENIAL);
      expect(reader.underlined().join("\n")).not.toMatch(/begins|ends/);
    }
    expect(late.wordings()[0]).toMatchObject({
      users: ["ana"],
      text: expect.stringContaining("He is a suspect."),
    });
  });
});

test.each(["TK", "??"])("two texts that are typed over %s share a card", (placeholder) => {
  const [ana, ben] = desk(placeholder);
  ana.rewrite(`[${placeholder}|Guilty. ]`);
  ben.rewrite(`[${placeholder}|It is over. He is not guilty. He left.]`);

  expect(merged(ana, ben).flagged()).toEqual(["Guilty. It is over. He is not guilty. He left."]);
});

test("a passage that is moved and retyped after 260 other contested cuts has a card", () => {
  const wards = Array.from({ length: 260 }, (_, ward) => `Ward ${ward} has `);
  const tally = wards.map((start) => `${start}not voted for Lee.`).join("\n");
  const [ana, ben] = desk(`${OLD}\nThe results:\n${tally}`);
  ana.rewrite("is [not |]", ...wards.map((start) => `${start}[not |]`));
  ben.rewrite(`[${tally}\n|]`, `[${OLD}\n|]`, `ends.[|\n${OLD}]`, `[${OLD}|${NEW}]`);

  const late = merged(ana, ben);

  expect(late.cards()).toHaveLength(2);
  expect(late.wordings()[0]?.text).toContain("He is a suspect.");
});

test("a correction that arrived too soon to be read has a card on the retyped passage", () => {
  const [ana, ben] = desk();
  const old = OLD.replace("not ", "");

  ben
    .receive(ana.rewrite("[not |]"))
    .claim([ana], old.length + NEW.length)
    .rewrite(`[${old}|${NEW}]`);

  expect(merged(ana, ben).flagged()).toEqual([NEW]);
});

describe("a retyped passage has no card", () => {
  test("if its writer had seen the correction", () => {
    const [ana, ben] = desk();
    ben.receive(ana.rewrite("[not |]")).rewrite(`[${OLD.replace("not ", "")}|${NEW}]`);

    expect(merged(ana, ben).flagged()).toEqual([]);
  });

  test("if the colleague changed only the lines beside it", () => {
    const [ana, ben] = desk();
    ana.rewrite("[begins|starts]", "[ends|stops]");
    ben.rewrite(`[${OLD}|${NEW}]`);

    expect(merged(ana, ben).flagged()).toEqual([]);
  });

  test("for what its writer adds the day after an editor's check", () => {
    const [ana, ben] = desk();
    ben.rewrite(`[${OLD}|${NEW}]`);
    ben.receive(ana.rewrite("[not |]").receive(ben).check(true)).seconds += 86_400;
    ben.rewrite("given.[| It rained.]");

    expect(merged(ana, ben).flagged()).toEqual([]);
  });
});
