import { decodeComment, type Id, type Story } from "../../laptop";
import { quoted } from "../format";
import type { Notices } from "../notices";
import { shortened } from "../review/tracked-passage";
import type { Thread } from "./thread";

const QUOTED_LENGTH = 100;

/** Tells the user of a reply in a thread that they have written in, if it comes while the pane is shut. */
export function announceReplies(
  user: string,
  story: Story,
  notices: Notices,
  pane: { isShown(): boolean; find(thread: Id): Thread | undefined; show(thread: Thread): void },
): void {
  story.onShown((edits) => {
    for (const edit of edits) {
      const event =
        edit.kind === "annotation" && edit.author.user !== user
          ? decodeComment(edit.body)
          : undefined;
      if (event?.kind !== "reply" || pane.isShown()) continue;
      const thread = pane.find(event.thread);
      if (!thread || ![thread.comment, ...thread.replies].some((said) => said.user === user))
        continue;
      const title = `${edit.author.user} has answered you.`;
      offerThread(notices, title, event.text, () => pane.show(thread));
    }
  });
}

/** A notice that quotes something said in a thread, and leads to it. */
export function offerThread(
  notices: Notices,
  title: string,
  words: string,
  open: () => void,
): void {
  const show = () => {
    notices.set("thread", undefined);
    open();
  };
  notices.set("thread", undefined);
  const detail = words && quoted(shortened(words, QUOTED_LENGTH));
  notices.tell("thread", title, detail, { actions: { Show: show } });
}
