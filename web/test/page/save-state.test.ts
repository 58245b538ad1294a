import fc from "fast-check";
import { expect, test } from "vitest";
import { type SaveFacts, saveState } from "../../src/page/story/save-state";

const ALL_WELL: SaveFacts = {
  unsaved: 0,
  unstored: 0,
  allAcknowledged: false,
  connected: true,
  signedOut: false,
  isDenied: false,
  storageFailed: false,
  isUnread: false,
  hasSpareKeys: false,
  live: true,
  isBlank: false,
  isEmbargoUnentered: false,
  refusal: undefined,
  overdue: false,
};

const anyFacts = fc.record({
  unsaved: fc.nat(2),
  unstored: fc.nat(2),
  allAcknowledged: fc.boolean(),
  connected: fc.boolean(),
  signedOut: fc.boolean(),
  isDenied: fc.boolean(),
  storageFailed: fc.boolean(),
  isUnread: fc.boolean(),
  hasSpareKeys: fc.boolean(),
  live: fc.boolean(),
  isBlank: fc.boolean(),
  isEmbargoUnentered: fc.boolean(),
  refusal: fc.option(fc.record({ retryable: fc.boolean(), reason: fc.constant("busy") }), {
    nil: undefined,
  }),
  overdue: fc.boolean(),
});

test("it never says Saved while an edit may be waiting, nor that an unstored edit is on this laptop", () => {
  fc.assert(
    fc.property(anyFacts, (facts) => {
      const { words } = saveState(facts);
      if (facts.unsaved > 0 || facts.isUnread || facts.hasSpareKeys || facts.isEmbargoUnentered)
        expect(words).not.toBe("Saved");
      const onLaptop = Number(/(\d+) edits? on this laptop/.exec(words)?.[1] ?? 0);
      expect(onLaptop).toBeLessThanOrEqual(Math.max(0, facts.unsaved - facts.unstored));
    }),
    { numRuns: 2_000 },
  );
});

test.each<[Partial<SaveFacts>, string]>([
  [{}, "Saved"],
  [{ isBlank: true }, "Nothing written"],
  [{ unsaved: 3 }, "Saving"],
  [{ live: false }, "Catching up"],
  [{ unsaved: 1_204, connected: false }, "Offline, 1,204 edits on this laptop"],
  [{ unsaved: 1, overdue: true }, "Still saving, 1 edit on this laptop"],
  [{ unsaved: 1, refusal: { retryable: true, reason: "busy" } }, "Saving is delayed: busy"],
  [{ unsaved: 1, refusal: { retryable: false, reason: "read only" } }, "Not saved: read only"],
  [{ unsaved: 2, storageFailed: true }, "Not saved, 2 edits in this tab only"],
  [
    { unsaved: 2, storageFailed: true, allAcknowledged: true },
    "At the desk, but not on this laptop",
  ],
])("with %j it says “%s”", (facts, words) => {
  expect(saveState({ ...ALL_WELL, ...facts }).words).toBe(words);
});

test("a story that the node will not open yet says why", () => {
  const refusal = { retryable: true, reason: "too many stories" };
  const { words } = saveState({ ...ALL_WELL, live: false, refusal });
  expect(words).toBe("This copy may be old: too many stories");
});
