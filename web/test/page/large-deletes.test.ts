import { afterEach, expect, test, vi } from "vitest";
import type { Change, Edit, Story } from "../../src/laptop";
import { Listeners } from "../../src/laptop/listeners";
import type { Notices } from "../../src/page/notices";
import { reportLargeDeletes } from "../../src/page/review/large-deletes";
import { Author, Replica } from "../../src/text";

afterEach(() => void vi.useRealTimers());

/** Ben's page is not live for a time, and its catch-up then has Ana's delete of the whole story. */
function noticesAfterBeingAway(millis: number): string[] {
  vi.useFakeTimers({ toFake: ["performance"] });
  const [ana, replica] = [Author.of("ana", "0000000000000001"), new Replica()];
  replica.insert(ana, 0, "The minister said he would resign.", 0);
  const [shown, arrival] = [new Listeners<Edit[]>(), new Listeners<Edit[]>()];
  const [change, status] = [new Listeners<Change[]>(), new Listeners()];
  const story = {
    live: true,
    length: replica.length,
    onShown: shown.add.bind(shown),
    onChange: change.add.bind(change),
    onArrival: arrival.add.bind(arrival),
    onStatus: status.add.bind(status),
  };
  const titles: string[] = [];
  const notices = { set: (_: string, { title }: { title: string }) => titles.push(title) };
  reportLargeDeletes("ben", story as unknown as Story, notices as unknown as Notices, () => {});

  story.live = false;
  status.tell();
  vi.advanceTimersByTime(millis);
  const deleted = replica.length;
  Object.assign(story, { live: true, length: 0 });
  shown.tell([...replica.delete(ana, 0, deleted, 0)]);
  change.tell([{ at: 0, deleted, inserted: "" }]);
  arrival.tell([]);
  return titles;
}

test("a wipe is reported if it comes while the page moves to another node", () => {
  expect(noticesAfterBeingAway(300)).toEqual(["ana deleted most of the story:"]);
});

test("the deletes of a long absence are left to 'While you were away'", () => {
  expect(noticesAfterBeingAway(60_000)).toEqual([]);
});
