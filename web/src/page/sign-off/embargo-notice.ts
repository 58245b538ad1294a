import { readEmbargo, zonedTime } from "../embargo";
import type { Notice, Notices } from "../notices";
import { askToSignOff } from "./dialog-script";
import type { SignOffContext } from "./sign-off-dialog";
import { HEADLINE_ALONE, type ItemHistory } from "./sign-off-history";
import { numberOf } from "./takes";
import { askToWithdraw } from "./withdrawal-dialog";

/**
 * A sign-off keeps the embargo that it was signed with. Whenever the story's field says otherwise,
 * this tells everybody in the story, and offers an editor the sign-off that would put it right.
 */
export function watchEmbargo(context: SignOffContext, notices: Notices, maySign: boolean): void {
  const { story, history } = context;
  const dismissed = new Set<string>();
  const noticeFor = (item: ItemHistory, wanted: Date | undefined): Notice | undefined => {
    if (item.until !== null && Date.parse(item.until) !== wanted?.getTime()) {
      const sameExtent = item.lastWords.words?.to === 0 ? HEADLINE_ALONE : undefined;
      const outcome = wanted ? `move it to ${zonedTime(wanted)}` : "release it now";
      return {
        alarm: true,
        title: `${numberOf(item) > 0 ? `Take ${numberOf(item)}` : "The item that was signed off"} keeps its old embargo.`,
        detail: `It will go out on ${zonedTime(new Date(item.until))}. It takes an editor's update to ${outcome}.`,
        actions: {
          [wanted ? "Move it…" : "Release it…"]: () =>
            askToSignOff(context, "update", item, { chosen: sameExtent }),
        },
      };
    }
    if (item.state === "released" && wanted && wanted.getTime() > history.nowMillis) {
      return {
        alarm: false,
        title: "This story is already out.",
        detail: "The embargo will apply only to what is signed off from now on.",
        actions: { "Hold it…": () => askToWithdraw(history, "hold", item) },
      };
    }
    return undefined;
  };
  let shown: string | undefined;
  const review = () => {
    const value = story.field("embargo");
    const embargo = readEmbargo(value);
    const wanted = embargo.kind === "time" ? embargo.date : undefined;
    const items = embargo.kind === "time" || embargo.kind === "none" ? (history.items ?? []) : [];
    // An embargoed one first, since that is about to go out at the wrong time, and the earliest take first.
    for (const item of items.toSorted(
      (a, b) =>
        Number(b.until !== null) - Number(a.until !== null) ||
        (a.until === null ? 0 : numberOf(a) - numberOf(b)),
    )) {
      const key = `${item.until === null ? "out" : item.latest} ${value}`;
      const notice = !dismissed.has(key) && noticeFor(item, wanted);
      if (!notice) continue;
      if (shown === `${key} ${item.latest}`) return;
      shown = `${key} ${item.latest}`;
      const Dismiss = () => {
        dismissed.add(key);
        review();
      };
      // Remove the old notice first: the new one may have the same words but concern another item.
      notices.set("embargo", undefined);
      notices.set("embargo", { ...notice, actions: { ...(maySign && notice.actions), Dismiss } });
      return;
    }
    shown = undefined;
    notices.set("embargo", undefined);
  };
  let last = story.field("embargo");
  story.onFields(() => {
    if (last === story.field("embargo")) return;
    last = story.field("embargo");
    review();
  });
  history.onChange(review);
}
