import { expect, test } from "vitest";
import type { LocalStory } from "../../src/laptop/local-story";
import { Story } from "../../src/laptop/story";
import type { Notice, Notices } from "../../src/page/notices";
import { reportRestoredCluster } from "../../src/page/story/restored-cluster";

test.each([
  [["(access)"], "lacks a change to who may open this story"],
  [["(access)", "ben"], "lacks words by ben that"],
])("a lost list is not called a writer's words, when %j are awaited", (awaitedUsers, words) => {
  const local = {
    stored: {},
    subscription: { lostEdits: { awaitedUsers } },
    statusListeners: { add() {} },
  };
  const story = new Story(local as unknown as LocalStory, () => {});
  const shown = new Map<string, Notice>();

  reportRestoredCluster(story, shown as unknown as Notices);

  expect(shown.get("restored")?.detail).toContain(words);
  expect(story.refusal?.reason).not.toContain("(access)");
});
