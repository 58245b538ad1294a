import type { Story } from "../../laptop";
import type { Notices } from "../notices";
import { wasBegunHere } from "../urls";

/** A story that has yet to arrive looks just like one that nobody has written. */
export function warnUntilFetched(story: Story, notices: Notices): void {
  if (!story.isBlank || story.live || story.denial || wasBegunHere(story.id)) return;
  const dismiss = () => notices.set("unfetched", undefined);
  notices.set("unfetched", {
    alarm: false,
    title: "This story is not on this laptop yet.",
    detail: "You can write in it. What others have written will come when you are connected.",
    actions: { Dismiss: dismiss },
  });
  story.onStatus(() => (story.live || story.denial) && dismiss());
}

/** A mistyped id looks just like a new story. */
export function warnIfNew(story: Story, readOnly: boolean, notices: Notices): void {
  if (!story.isBlank || wasBegunHere(story.id)) return;
  const notice = {
    alarm: false,
    title: `There is no story “${story.id}”.`,
    detail: readOnly ? "Check the address." : "Check the address, or start writing to make it.",
    actions: { "Look on the desk": () => location.assign("/") },
  };
  const show = () => {
    if (!story.isBlank) {
      notices.set("new", undefined);
      for (const stop of stops) stop();
    } else if (story.live) {
      // It then stays, so that its button keeps the focus while the laptop moves to another node.
      notices.set("new", notice);
    }
  };
  const stops = [story.onStatus(show), story.onFields(show), story.onChange(show)];
  show();
}
