/**
 * A comment that is being written is stored at each key. It is removed once its edit is safe, or when
 * its writer empties the box or discards it. The story's next page offers any that is left.
 */
import type { Story } from "../../laptop";
import { Drafts } from "../../laptop/store/drafts";
import { drawId } from "../../laptop/store/logs";
import type { Notices } from "../notices";
import { saveFile } from "../story/download";
import { draftListeners } from "./composer";

export function keepDrafts(user: string, story: Story, notices: Notices): void {
  const drafts = new Drafts(user);
  const ids = new WeakMap<object, string>();
  void offerLeftDrafts(drafts, story.id, notices).catch(console.warn);
  // If storage fails the page says so, and it asks before it is left with a draft.
  draftListeners.add(({ box, text, isPosted }) => {
    const id = ids.get(box) ?? drawId();
    const drop = () => void drafts.drop(id).catch(() => {});
    if (text === "") ids.delete(box);
    else ids.set(box, id);
    if (text !== "") drafts.keep({ id, story: story.id, text }).catch(() => {});
    else if (isPosted) onceSafe(story, drop);
    else drop();
  });
}

function onceSafe(story: Story, then: () => void): void {
  const isSafe = story.whenSafe();
  const look = () => {
    if (!isSafe()) return;
    stop();
    then();
  };
  const stop = story.onStatus(look);
  look();
}

async function offerLeftDrafts(drafts: Drafts, story: string, notices: Notices): Promise<void> {
  for (const { id, text } of (await drafts.all()).filter((it) => it.story === story)) {
    const topic = `draft ${id}`;
    const discard = () => drafts.drop(id).then(() => notices.set(topic, undefined), console.warn);
    notices.set(topic, {
      alarm: false,
      title: "You began a comment in another tab, and it is not posted.",
      detail: text,
      actions: {
        "Download it": () => saveFile(`${story}.comment.txt`, text),
        "Discard it": discard,
      },
    });
  }
}
