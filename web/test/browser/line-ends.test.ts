import { expect, test } from "vitest";
import { arrive, savedText } from "./support/fixtures";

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
