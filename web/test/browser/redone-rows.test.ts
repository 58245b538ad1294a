import { afterEach, expect } from "vitest";
import { knownBug } from "../known-bug";
import { arrive, forgive } from "./support/fixtures";
import { copied, hasRows } from "./support/spreadsheet";

// Chromium reports the styles in pasted HTML, though that is only parsed.
afterEach(() => forgive(/inline style/));

const ROWS = "2023|110|130\n2024|210|230";
const withRow = (row: string) => `${ROWS}\n${row}`.replaceAll("|", "\t");

knownBug("a redo leaves a colleague's two figures in one row", /Ben's row/, async () => {
  const ben = await arrive("ben");
  await ben.paste(copied(ROWS));
  await hasRows(ROWS);
  const ana = await arrive("ana");
  await ana.caretAfter("230");
  await ana.paste(copied("West||320", "\r\n"));
  await ben.shows(withRow("West||320"));
  await ben.caretAfter("West");
  for (const key of ["Tab", "7"]) await ben.press(key);
  await ana.shows(withRow("West|7|320"));
  await ana.press("Control+z");
  await ben.shows(withRow("|7"));
  for (const key of ["Home", "9"]) await ben.press(key);
  await ana.shows(withRow("9|7"));

  await ana.press("Control+y");

  await expect.poll(() => ana.text()).toContain("West");
  expect(await ana.text(), "Ben's row").toMatch(/9.*\t7/);
});
