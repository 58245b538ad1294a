import { expect, onTestFinished, test, vi } from "vitest";
import { systemClock } from "../../src/laptop/clock";

// Chromium begins to throttle only after minutes, so this checks the condition that it goes by.
test("a hidden tab never sets a timer from inside another, since Chromium runs such chains once a minute", async () => {
  const realTimeout = setTimeout;
  let isInsideTimer = false;
  const chained: boolean[] = [];
  vi.stubGlobal("document", { hidden: true });
  vi.stubGlobal("setTimeout", (task: () => void, millis: number) => {
    chained.push(isInsideTimer);
    return realTimeout(() => {
      isInsideTimer = true;
      task();
      isInsideTimer = false;
    }, millis);
  });
  onTestFinished(() => void vi.unstubAllGlobals());

  await new Promise<void>((done) => systemClock.schedule(1, () => systemClock.schedule(1, done)));

  expect(chained).toEqual([false, false]);
});
