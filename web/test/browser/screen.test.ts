import fc from "fast-check";
import { expect, test } from "vitest";
import { ON } from "../../src/laptop";
import { Machine } from "../laptop/support/machine";
import { arrive, cluster, forgive, savedText, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";

const ENDS = ["\r\n", "\v\n", "\ufeff\n", "\n"];

async function colleague() {
  const script = await new Machine(tokenOf("ben"), cluster.node(1).url).tab();
  return script.laptop.open(story);
}

function rows(count: number): string {
  return Array.from({ length: count }, (_, row) => `W${row}: ${100 + row}${ENDS[row % 4]}`).join(
    "",
  );
}

/** Compares the last lines that are drawn with how those of `text` should look. */
async function showsEndOf(tab: Tab, text: string, of = tab.editor): Promise<void> {
  const lastLines = (all: string) => all.split("\n").slice(-10);
  const drawn = text.replaceAll("\r\n", "\n").replaceAll("\r", "␍").replaceAll("\v", "␋");
  await expect
    .poll(async () => lastLines(await tab.text(of)))
    .toEqual(lastLines(drawn.replaceAll("\ufeff", "•")));
}

test("the end of a long story with odd characters is drawn as it is, whatever a colleague does above", async () => {
  const ben = await colleague();
  ben.insert(0, `${rows(600)}Dead: 12`);
  for (let at = ben.length - 100; at < ben.length - 10; at += 17)
    ben.mark({ from: at, to: at + 6, style: "bold", value: ON });
  await expect.poll(savedText).toBe(ben.text());
  const ana = await arrive("ana");
  await ana.press("ControlOrMeta+End");
  await showsEndOf(ana, ben.text());

  const edit = fc.record({
    at: fc.nat(2_000),
    cut: fc.nat(12),
    text: fc.constantFrom("X", "two words", ...ENDS),
  });
  for (const { at, cut, text } of fc.sample(edit, 10)) {
    ben.transact(() => {
      if (cut > 0) ben.delete(at, at + cut);
      ben.insert(at, text);
    });
    const expected = `${ben.text()}7`;
    await expect.poll(savedText).toBe(ben.text());
    await ana.type("7");
    await expect.poll(() => ben.text()).toBe(expected);
    await showsEndOf(ana, expected);
  }
});

test("so is the end of a long note", async () => {
  const note = (await colleague()).section("note");
  note.insert(0, rows(300));
  const ana = await arrive("ana");
  await expect.poll(() => ana.text(ana.note)).toContain("W0");
  await ana.note.press("ControlOrMeta+End");
  await showsEndOf(ana, note.text(), ana.note);

  note.delete(0, 1);
  await expect.poll(() => note.isAcknowledged).toBe(true);
  await ana.type("Ends");

  await expect.poll(() => note.text()).toBe(`${rows(300).slice(1)}Ends`);
  await showsEndOf(ana, note.text(), ana.note);
});

test("an editor that fails while drawing is drawn anew from the story, and keeps its caret and its undo", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), colleague()]);
  await ana.paste("Dead: 12");
  await expect.poll(() => ben.text()).toBe("Dead: 12");
  await ana.editor.evaluate((editor) => {
    editor.insertBefore = () => {
      Reflect.deleteProperty(editor, "insertBefore");
      throw new Error("A staged failure");
    };
  });

  ben.insert(0, "Results\nMissing: 7\n");

  await ana.shows("Results\nMissing: 7\nDead: 12");
  await ana.type("5");
  await expect.poll(savedText).toBe("Results\nMissing: 7\nDead: 125");
  await ana.press("ControlOrMeta+z", 2);
  await ana.shows("Results\nMissing: 7\n");
  forgive(/A staged failure/);
});
