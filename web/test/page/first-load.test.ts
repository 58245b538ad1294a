import { afterEach, beforeEach, expect, test, vi } from "vitest";
import type { Refusal } from "../../src/laptop/protocol/reply";
import { waitForFirstLoad } from "../../src/page/story/first-load";

beforeEach(() => {
  vi.useFakeTimers();
  vi.stubGlobal("navigator", { onLine: true });
});

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

/** Opens a story that is new to the laptop, and of which nothing has come. */
function open(node: string | undefined, refusal?: Refusal) {
  let onStatus = () => {};
  let isMounted = false;
  const story = {
    isBlank: true,
    live: false,
    progress: undefined,
    refusal,
    onStatus(listener: () => void) {
      onStatus = listener;
      return () => {};
    },
  };
  void waitForFirstLoad({ node }, story).then(() => {
    isMounted = true;
  });
  return {
    arrive() {
      story.live = true;
      onStatus();
    },
    async isMountedAfter(millis: number) {
      await vi.advanceTimersByTimeAsync(millis);
      return isMounted;
    },
  };
}

test("the editor waits for a story that a node is still reading, until it comes", async () => {
  const page = open("n1");
  expect(await page.isMountedAfter(2_000)).toBe(false);

  page.arrive();

  expect(await page.isMountedAfter(0)).toBe(true);
});

test("the editor waits for such a story for four seconds at most", async () => {
  const page = open("n1");

  expect(await page.isMountedAfter(3_999)).toBe(false);
  expect(await page.isMountedAfter(1)).toBe(true);
});

test("the editor waits one second if no node has answered, or the node has refused", async () => {
  expect(await open(undefined).isMountedAfter(1_000)).toBe(true);
  expect(await open("n1", { retryable: true, reason: "busy" }).isMountedAfter(1_000)).toBe(true);
});
