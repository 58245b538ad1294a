import { expect, test } from "vitest";
import { ON } from "../../src/laptop";
import { lacking } from "../text/support/random-writers";
import { HeadlessWriter } from "./support/headless-writer";
import { Reviewer } from "./support/reviewer";

const TABLE = "Party\tVotes\tSeats\nTory\t9,850\t22\nLiberal\t4,120\t8";

test.each([
  ["Party", "Add a column before", "Tory", "Add a row below"],
  ["Votes", "Add a column before", "Party", "Add a row above"],
  ["Votes", "Add a column after", "Tory", "Add a row above"],
  ["Votes", "Delete the column", "Liberal", "Add a row below"],
] as const)(
  "if one person at %s chooses “%s” while another at %s chooses “%s”, the new row gets a card",
  (heading, columns, label, rows) => {
    const ana = new HeadlessWriter("ana", (story) => {
      story.insert(0, TABLE);
      story.mark({ from: 0, to: TABLE.length, style: "row", value: ON });
    });
    const ben = new HeadlessWriter("ben", ana);

    ana.command(heading, columns);
    ben.command(label, rows, "Green");
    ben.typeInNextCell("Green", "2,000");

    ana.receive(ben);
    const editor = new Reviewer("cleo");
    for (const edit of lacking(editor.replica, ana.replica)) editor.replica.apply(edit, []);
    expect(editor.flagged().join("\n")).toContain("Green\t2,000");
  },
);
