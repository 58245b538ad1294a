import { expect, test } from "vitest";
import { arrive, savedText } from "./support/fixtures";
import { hasRows } from "./support/spreadsheet";

// This states a limit of docs/limits.md: the only other places would split Ana's run.
test("words that are added to a line whose writer has typed on into the next follow hers, with a card", async () => {
  const [ana, ben] = [await arrive("ana"), await arrive("ben", 1)];
  await ana.type("North 130");
  await ben.shows("North 130");
  ben.proxy.cut();

  await ana.type("\nWest");
  await ben.caretAfter("130");
  await ben.type(" seats");
  ben.proxy.mend();

  await expect.poll(() => savedText()).toBe("North 130\nWest seats");
  for (const tab of [ana, ben]) await expect.poll(() => tab.cardCount()).toBe(1);
});

// The merge is a known bug, which `table-merges.test.ts` shows. This demands the card that warns of it.
test("a digit that is added offline to a last cell can join the row that a colleague adds, with a card", async () => {
  const rows = "North|110|130\nSouth|210|230\nEast|310|330";
  const ana = await arrive("ana");
  // Lines that are not rows get no tombstones from the page, and so merge as a script's table does.
  await ana.paste(rows.replaceAll("|", "\t"));
  await hasRows(rows);
  const ben = await arrive("ben", 1);
  ben.proxy.cut();

  // Each does both, so that the tie goes wrong once, whoever wins it.
  for (const [tab, cellAfter, rowAfter] of [
    [ana, "130", "230"],
    [ben, "230", "130"],
  ] as const) {
    await tab.caretAfter(cellAfter);
    await tab.type("7");
    await tab.caretAfter(rowAfter);
    await tab.type("\nWest");
  }
  ben.proxy.mend();

  await expect.poll(savedText).toMatch(/West.*West/s);
  expect(await savedText()).toMatch(/West.*7/);
  for (const tab of [ana, ben]) await expect.poll(() => tab.cardCount()).toBeGreaterThan(0);
});
