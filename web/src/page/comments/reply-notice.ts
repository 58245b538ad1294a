import { decodeComment, type Story, spellId } from "../../laptop";
import { quoted } from "../format";
import type { Notices } from "../notices";
import { shortened } from "../review/tracked-passage";

const QUOTED_LENGTH = 100;

/** Tells the user of a reply to one of their comments or suggestions, if it comes while the pane is shut. */
export function announceReplies(
  user: string,
  story: Story,
  notices: Notices,
  pane: { isShown(): boolean; show(thread: string): void },
): void {
  const dismiss = () => notices.set("reply", undefined);
  story.onShown((edits) => {
    for (const edit of edits) {
      const event =
        edit.kind === "annotation" && edit.author.user !== user
          ? decodeComment(edit.body)
          : undefined;
      if (event?.kind !== "reply" || event.thread.author.user !== user || pane.isShown()) continue;
      const show = () => {
        dismiss();
        pane.show(spellId(event.thread));
      };
      notices.set("reply", {
        alarm: false,
        title: `${edit.author.user} has answered you.`,
        detail: event.text
          ? quoted(shortened(event.text, QUOTED_LENGTH))
          : "The thread is open again.",
        actions: { Show: show, Dismiss: dismiss },
      });
    }
  });
}
