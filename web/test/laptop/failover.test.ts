import { expect, test, vi } from "vitest";
import { Machine } from "./support/machine";
import { Stage } from "./support/stage";

test("a tab finds a node that joined while it was connected, and so does the next tab", async () => {
  const machine = new Machine(undefined, "a1");
  const stage = new Stage();
  const tab = await stage.tab(machine);
  stage.last.welcome();
  stage.last.members("b3");

  stage.last.hangUp();
  stage.pass(2_000);

  expect(stage.dialled).toContain("b3");
  await vi.waitFor(async () => expect(await tab.storage.members()).toMatchObject([{ url: "b3" }]));
  const later = new Stage();
  await later.tab(machine);
  await vi.waitFor(() => {
    later.pass(1_000);
    expect(later.dialled).toContain("b3");
  });
});
