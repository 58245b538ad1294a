import { expect, test } from "vitest";
import { systemClock } from "../../src/laptop/clock";
import { PresenceTracker } from "../../src/laptop/presence";
import { encodePresence } from "../../src/laptop/presence-codec";
import { Author, Replica } from "../../src/text";

test("a window that has moved to another node is one person, and a second window is another", () => {
  const tracker = new PresenceTracker(
    new Replica(),
    () => Author.of("ana", "0000000000000001"),
    systemClock,
  );
  const start = { left: undefined };
  const ben = (key: string, nonce: string) => {
    const author = Author.of("ben", nonce.padStart(16, "0"));
    const presenceBytes = encodePresence({ author, count: 0, anchor: start, head: start });
    return { key, revision: 1, user: "ben", presenceBytes };
  };

  tracker.hear([ben("at the old node", "1"), ben("another window", "2")]);
  tracker.hear([ben("at the new node", "1")]);

  expect(
    tracker
      .people()
      .map(({ key }) => key)
      .sort(),
  ).toEqual(["another window", "at the new node"]);
});
