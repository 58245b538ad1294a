/** The cases that a paste shares with the node's import. Their file says how they are written. */
import { readFileSync } from "node:fs";
import { chromium, type Page } from "playwright-core";
import { build, type Rolldown } from "vite";
import { afterAll, expect, test } from "vitest";
import { drawnLetters } from "./support/drawn-text";

const cases = readFileSync(
  new URL("../../../node/src/test/resources/html-cases.txt", import.meta.url),
  "utf8",
)
  .split("\n\n")
  .slice(2)
  .map((block) => {
    const lines = block.split("\n");
    const after = (sign: string) => lines.filter((it) => it.startsWith(sign));
    return {
      name: lines[0],
      html: after("<")
        .join("\n")
        .replace(/\n<(?=[A-Z0-9])/g, "\n"),
      text: after("> ").map((it) => it.slice(2)),
      copiedText: after("+ ").map((it) => it.slice(2)),
      isAsDrawn: after("~ ").length === 0,
      canBeCopied: after("- ").length === 0,
    };
  });

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "" });
afterAll(() => browser.close());

async function blankPage(): Promise<Page> {
  return (await browser.newContext({ viewport: { width: 1280, height: 300 } })).newPage();
}

/** The letters of a story's line as `drawnLetters` spells them, each with its column. */
function lettersIn(line: string): { spelled: string; column: number }[] {
  const marked = (mark: string) => (whole: string, words: string | undefined) =>
    (words ?? whole).replace(/[\^_~]*[^\s^_~]/gu, (it) => (it.includes(mark) ? it : mark + it));
  return line.split("⇥").flatMap((cell, column) =>
    [
      ...cell
        .replace(/\[\?\]|• | [/|] /g, "")
        .replace(/(?<=\d)(st|\[\d\])|(?<=¹),/g, marked("^"))
        .replace(/\[struck out: (.*?)\]/g, marked("~"))
        .replace(/~?[⁰¹²³⁴-⁹⁻]/g, (it) => `^${it.normalize("NFKC")}`)
        .replace(/~?[₀-₉]/g, (it) => `_${it.normalize("NFKC")}`)
        .replace(/\^\((.*?)\)/g, marked("^"))
        .replace(/_\((.*?)\)/g, marked("_"))
        .matchAll(/[\^_~]*[^\s\p{Cf}^_~]/gu),
    ].map(([spelled]) => ({ spelled, column })),
  );
}

test("each case's text has the letters that Chromium draws, as high, as struck and in the same columns", async () => {
  const page = await blankPage();
  for (const { name, html, text } of cases.filter(({ isAsDrawn }) => isAsDrawn)) {
    await page.setContent(`<!doctype html><style>q{quotes:"“" "”" "‘" "’"}</style>${html}`);
    const drawn = (await drawnLetters(page)).filter(({ spelled }) => !/[•◦▸▾]/.test(spelled));
    const wanted = text.flatMap(lettersIn);

    const spelling = (letters: { spelled: string }[]) => letters.map((it) => it.spelled).join("");
    expect.soft(spelling(wanted), name).toBe(spelling(drawn));
    const columnAt = new Map<number, number>();
    drawn.forEach(({ cellLeft }, at) => {
      const column = wanted[at]?.column ?? 0;
      if (cellLeft === undefined) return;
      expect.soft(column, `${name}: a column`).toBe(columnAt.get(cellLeft) ?? column);
      columnAt.set(cellLeft, column);
    });
    const fromTheLeft = [...columnAt].sort(([a], [b]) => a - b).map(([, column]) => column);
    expect.soft(fromTheLeft, name).toEqual([...new Set(fromTheLeft)].sort((a, b) => a - b));
  }
});

/** Has the page answer `pasted(plain, html)` with the lines that the body would get. */
async function addPaste(page: Page): Promise<void> {
  const entry = new URL("../../src/page/paste/spell-out.ts", import.meta.url).pathname;
  const [bundle] = (await build({
    configFile: false,
    logLevel: "silent",
    build: { write: false, lib: { entry, formats: ["iife"], name: "paste" } },
  })) as [Rolldown.RolldownOutput];
  await page.setContent("<textarea></textarea>");
  await page.addScriptTag({
    content: `${bundle.output[0].code}
    function pasted(plain, html) {
      const { text, spans } = paste.spellOut(plain, html, "body");
      let [at, number] = [0, 0];
      return text.split("\\n").map((line) => {
        const has = (style) => spans.some((it) => it.style === style && at <= it.from && it.from < at + line.length);
        number = has("number") ? number + 1 : 0;
        const label = has("bullet") ? "• " : number ? number + ". " : "";
        at += line.length + 1;
        return label + line;
      });
    }
    document.onpaste = ({ clipboardData: data }) =>
      (window.last = pasted(data.getData("text/plain"), data.getData("text/html")));`,
  });
}

/** The editor fills a short row up, and only the plain text says how many spaces there were. */
function tidied(lines: string[]): string[] {
  return lines
    .map((it) =>
      it
        .replaceAll("\t", "⇥")
        .replace(/(?<=[^⇥])⇥+$/, "")
        .replace(/\s+/g, " ")
        .trim(),
    )
    .filter(Boolean);
}

test("each case is pasted as it is imported, from Chromium's clipboard and from a program's own HTML", async () => {
  const source = await blankPage();
  const target = await source.context().newPage();
  target.on("pageerror", (error) => expect.soft(error).toBeUndefined());
  await addPaste(target);
  for (const { name, html, text, copiedText } of cases.filter(({ canBeCopied }) => canBeCopied)) {
    const whole = `<div>Top</div>${html}<div>Ends</div>`;
    const wanted = tidied(["Top", ...text, "Ends"]);
    await source.setContent(`<!doctype html>${whole}`);
    await source.bringToFront();
    await source.keyboard.press("ControlOrMeta+a");
    await source.keyboard.press("ControlOrMeta+c");
    await target.bringToFront();
    await target.evaluate("window.last = undefined; document.querySelector('textarea').focus()");
    await target.keyboard.press("ControlOrMeta+v");

    const copied: string[] = (await (
      await target.waitForFunction("window.last")
    ).jsonValue()) as string[];
    expect
      .soft(tidied(copied), `${name}, copied`)
      .toEqual(copiedText.length > 0 ? ["Top", ...copiedText, "Ends"] : wanted);
    const written: string[] = await target.evaluate(`pasted("", ${JSON.stringify(whole)})`);
    expect.soft(tidied(written), `${name}, as written`).toEqual(wanted);
  }
});
