import type { Story } from "../../laptop";
import { button } from "../element";
import { moment } from "../format";
import { icon } from "../icons";
import { currentUser } from "../token";
import { copies, noteCopy, onCopies } from "./copies";

const NOTE_MILLIS = 60_000;

onCopies(() => document.querySelectorAll<HTMLElement>(".keep").forEach(refresh));

/** Switches "Keep offline" for a story, and says how fresh this laptop's copy is, if it has one. */
export function keepButton(id: string): HTMLElement {
  const toggle = () => noteCopy(currentUser() ?? "", id, { isKept: !copies().get(id)?.isKept });
  const made = button(
    { class: "tool keep", "aria-label": "Keep offline", "data-story": id },
    toggle,
    icon("laptop"),
  );
  refresh(made);
  return made;
}

/** Notes, once a minute, when the story on this page was last up to date. */
export function noteWhileLive(user: string, story: Story): void {
  let notedMillis = 0;
  const note = async () => {
    const checkedMillis = story.upToDateAtMillis;
    if (!checkedMillis || story.isBlank || Math.abs(checkedMillis - notedMillis) < NOTE_MILLIS)
      return;
    notedMillis = checkedMillis;
    if (await story.store()) noteCopy(user, story.id, { checkedMillis });
  };
  story.onStatus(note);
  setInterval(note, NOTE_MILLIS / 2);
  void note();
}

function refresh(keep: HTMLElement): void {
  const { isKept = false, checkedMillis } = copies().get(keep.dataset.story ?? "") ?? {};
  keep.ariaPressed = String(isKept);
  keep.dataset.freshness = checkedMillis ? `Copy from ${moment(checkedMillis)}` : "";
  keep.title = `Keep offline. ${keep.dataset.freshness || "It has not been fetched"}.`;
}
