import { expect, test } from "vitest";
import { devOffline, FILLER } from "./support/backlog";
import { arrive } from "./support/fixtures";
import { openSignOff, replace } from "./support/two-writers";

const STORY = `Polls have closed.\n${FILLER}Police said 12 people died.`;
/** Each is typed before the last, in one sentence. Their review takes minutes, which is a known issue. */
const LETTERS = 100_000;
/** On full processors, saving so many has taken over 20 s. */
const ARRIVAL_MILLIS = 120_000;

test("while the review goes on, an excerpt waits only for its own words, and the whole story cannot go", async () => {
  const ana = await arrive("ana");
  await ana.paste(STORY);
  await ana.says("Saved");
  const { dev, sendBacklog } = await devOffline(STORY);
  await replace(ana, "12", "14");
  await ana.says("Saved");
  dev.insert(dev.text().indexOf(" people"), "0");
  for (let letter = 0; letter < LETTERS; letter++) dev.insert(0, letter % 9 ? "x" : " ");
  await sendBacklog(ARRIVAL_MILLIS);
  await expect.poll(() => ana.download(), { timeout: ARRIVAL_MILLIS }).toBe(dev.text());
  const dialog = ana.page.getByRole("dialog");
  const confirmation = dialog.getByRole("checkbox", { name: "Send as it reads" });
  await ana.select("people died.");
  await openSignOff(ana);

  await dialog.getByRole("radio", { name: /^The whole story/ }).check();
  await dialog.getByText("The review is still looking at these words.").waitFor();
  expect(await confirmation.isDisabled()).toBe(true);
  await ana.button("Send to the wire").click();
  await dialog.getByText("The review has not finished these words.").waitFor();

  await dialog.getByRole("radio", { name: /select/i }).check();
  await dialog.getByText("is still looking elsewhere").waitFor();
  await dialog.getByText("In these words: 1").waitFor();
  await confirmation.check();
  await ana.button("Send to the wire").click();
  await dialog.waitFor({ state: "hidden" });
}, 400_000);
