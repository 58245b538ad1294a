import { randomUUID } from "node:crypto";
import { expect, test, vi } from "vitest";
import { Cluster } from "../../browser/support/cluster";
import { sharedCluster } from "../../browser/support/shared-cluster";
import { Machine } from "../support/machine";

const { dir, tokens } = sharedCluster();
const { url } = new Cluster(dir).node(0);

const until = (check: () => unknown) => vi.waitFor(check, { timeout: 30_000, interval: 5 });

test("each new laptop downloads a story of many authors, with pastes into pastes", async () => {
  const id = randomUUID();
  const keys = Array.from({ length: 17 }, () => 1);
  let text = "";

  for (const [writer, length] of [...keys, 100_000, 10_000, 150_000, 12_000, 1].entries()) {
    const tab = await new Machine(tokens.ana, url).tab();
    const editor = await tab.open(id);
    await until(() => expect(editor.story.live).toBe(true));
    expect(editor.story.text() === text, `the download of writer ${writer}`).toBe(true);

    editor.type(String.fromCharCode(97 + writer).repeat(length), Math.min(writer, keys.length));
    await until(() => expect(editor.story.unsaved).toBe(0));
    text = editor.story.text();
    await tab.laptop.stop();
  }
});
