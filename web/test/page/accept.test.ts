import { expect, test, vi } from "vitest";
import { Author, type Story } from "../../src/laptop";
import { askCluster } from "../../src/page/api";
import type { Thread } from "../../src/page/comments/threads";
import { accept } from "../../src/page/suggestions/accept";

vi.mock("../../src/page/api", () => ({ askCluster: vi.fn(async () => Response.json({})) }));

test("Accept is sent though it was pressed while the laptop moved to another node", async () => {
  const listeners: (() => void)[] = [];
  const story = {
    live: false,
    isAcknowledged: true,
    versionBytes: () => new Uint8Array(),
    onStatus: (listener: () => void) => listeners.push(listener) && (() => {}),
  };
  const thread = { id: { author: Author.of("ben", "0".repeat(16)), number: 0 } };

  const failure = accept(story as unknown as Story, thread as Thread);
  story.live = true;
  for (const listener of listeners) listener();

  expect(await failure).toBeUndefined();
  expect(askCluster).toHaveBeenCalledOnce();
});
