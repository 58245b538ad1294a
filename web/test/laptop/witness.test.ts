import { expect, test, vi } from "vitest";
import { encodeRequest } from "../../src/laptop/wire/request";
import { Author, ByteWriter, packBatch, Replica } from "../../src/text";
import { Machine } from "./support/machine";
import { Stage } from "./support/stage";

test("a tab hands back the forged words that it was shown, and none of its own", async () => {
  const [chunk, live, wanted] = [5, 6, 15];
  const forger = Author.of("forger", "0000000000000001");
  const forged = new Replica();
  forged.insert(forger, 0, "guilty", 0);
  const from = (step: number) => packBatch(forged.history.lacking(() => step, 1_000));
  const stage = new Stage();
  const editor = await (await stage.tab(new Machine(undefined, "a1"))).open("verdict");
  const node = stage.last;
  node.welcome();
  node.say(chunk, 1, 0, 0, ...new ByteWriter().writeBytes(from(0)).toBytes());
  node.say(live, 1, 0);
  await vi.waitFor(() => {
    stage.pass(10);
    expect(editor.shown).toBe("guilty");
  });
  editor.type(" as charged");

  node.say(wanted, 1, 1, ...new ByteWriter().writeAuthor(forger).toBytes(), 2);

  expect(node.heard).toContainEqual(encodeRequest({ kind: "handBack", link: 1, batch: from(2) }));
});
