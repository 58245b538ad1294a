import { expect, test, vi } from "vitest";
import { Author, type Story } from "../../src/laptop";
import { askCluster } from "../../src/page/api";
import type { Wording } from "../../src/page/comments/wordings";
import { accept } from "../../src/page/suggestions/accept";

vi.mock("../../src/page/api", () => ({ askCluster: vi.fn(async () => Response.json({})) }));

test("Accept is sent though it was pressed while the laptop moved to another node", async () => {
  const listeners: (() => void)[] = [];
  const story = {
    live: false,
    isAcknowledged: true,
    counts: () => new Map(),
    onStatus: (listener: () => void) => listeners.push(listener) && (() => {}),
  };
  const wording = { id: { author: Author.of("ben", "0".repeat(16)), number: 0 } };

  const failure = accept(story as unknown as Story, wording as Wording);
  story.live = true;
  for (const listener of listeners) listener();

  expect(await failure).toBeUndefined();
  expect(askCluster).toHaveBeenCalledOnce();
});
