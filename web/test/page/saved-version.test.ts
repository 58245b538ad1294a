import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { waitUntilSynced } from "../../src/page/saved-version";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

/** Begins the wait, and notes what its caller finds when it goes on. */
function waitOn(live: boolean) {
  const listeners = new Set<() => void>();
  const story = {
    live,
    isAcknowledged: true,
    onStatus(listener: () => void) {
      listeners.add(listener);
      return () => void listeners.delete(listener);
    },
  };
  let found = "still waiting";
  void waitUntilSynced(story).then(() => {
    found = story.live ? "live" : "behind";
  });
  return {
    setLive(isLive: boolean) {
      story.live = isLive;
      for (const listener of [...listeners]) listener();
    },
    async foundAfter(millis: number) {
      await vi.advanceTimersByTimeAsync(millis);
      return found;
    },
  };
}

test("a move to another node that begins just after the wait is waited out", async () => {
  const wait = waitOn(true);

  wait.setLive(false);

  expect(await wait.foundAfter(50)).toBe("still waiting");
  wait.setLive(true);
  expect(await wait.foundAfter(1)).toBe("live");
});

test("a second move that begins as the first ends is waited out too", async () => {
  const wait = waitOn(false);
  await wait.foundAfter(50);

  wait.setLive(true);
  wait.setLive(false);

  expect(await wait.foundAfter(50)).toBe("still waiting");
  wait.setLive(true);
  expect(await wait.foundAfter(1)).toBe("live");
});

test("the wait ends after three seconds in all, however often the laptop moves", async () => {
  const wait = waitOn(false);
  await wait.foundAfter(2_000);

  wait.setLive(true);
  wait.setLive(false);

  expect(await wait.foundAfter(999)).toBe("still waiting");
  expect(await wait.foundAfter(1)).toBe("behind");
});
