import { expect, test, vi } from "vitest";
import type { Field } from "../../src/client/api";
import { Client } from "../../src/client/client";
import { Machine } from "./support/machine";

const until = (check: () => unknown) => vi.waitFor(check, { timeout: 20_000, interval: 1 });

test("a story that another tab has replaced takes no edits, says so, and can be opened again", async () => {
  const machine = new Machine();
  const client = new Client((await machine.offlineTab()).laptop);
  const story = await client.open("budget");
  const other = await (await machine.offlineTab()).open("budget");
  story.insert(0, "Guilty.");
  await until(() => expect(other.shown).toBe("Guilty."));
  const waits = Promise.allSettled([client.saved(story), client.upToDate(story)]);

  expect(await other.story.setAside(other.story.version())).toBe(true);

  const reason = { message: expect.stringContaining("open it again") };
  expect(await waits).toMatchObject([{ reason }, { reason }]);
  expect(() => story.insert(0, "Not ")).toThrow("open it again");
  expect(() => story.delete(0, 1)).toThrow("open it again");
  expect(() => story.section("headline").insert(0, "Verdict")).toThrow("open it again");
  expect(() => story.setField("slug", "TRIAL")).toThrow("open it again");
  story.close();
  (await client.open("budget")).insert(0, "Not guilty.");
  await client.stop();
  expect((await (await machine.offlineTab()).open("budget")).shown).toBe("Not guilty.");
}, 20_000);

test("the headline is not taken for a field, where nobody would see it", async () => {
  const story = await new Client((await new Machine().offlineTab()).laptop).open("budget");

  expect(() => story.setField("headline" as Field, "Taxes rise")).toThrow(RangeError);
  expect(story.unsaved).toBe(0);
});

test("fields count towards the limits on one edit", async () => {
  const story = await new Client((await new Machine().offlineTab()).laptop).open("budget");

  story.transact(() => {
    story.insert(0, "x".repeat(3_999_999));
    expect(() => story.setField("slug", "BUDGET")).toThrow(RangeError);
  });

  expect(story.field("slug")).toBe("");
});
