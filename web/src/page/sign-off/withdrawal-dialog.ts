import { ask } from "../confirm-dialog";
import { openDialog } from "../dialog";
import { element } from "../element";
import { count, moment, quoted } from "../format";
import { stateTags } from "../wire-state";
import { firstWords } from "./first-words";
import { withInvisibleBadges } from "./invisible-badges";
import { reasonField, sendForm } from "./send-form";
import { extentOf, type ItemHistory, type SignOffHistory, titleOf } from "./sign-off-history";
import { numberOf } from "./takes";
import { warning } from "./warning";

/** Each takes a request. */
const MOST_QUOTED = 30;

const WORDING = {
  hold: { title: "Hold", effect: "Tells clients not to use it for now." },
  kill: { title: "Kill", effect: "Tells clients to withdraw it. A kill is final." },
};

/**
 * Asks an editor to hold or kill an item. If the story has others that would stay out, the editor
 * has to say whether they go too: either guess could be the wrong one, and a kill is final.
 *
 * @param lastReason given if the item came out while the editor was withdrawing the others
 */
export function askToWithdraw(
  history: SignOffHistory,
  kind: "hold" | "kill",
  item: ItemHistory,
  lastReason?: string,
  hadNoHeadline = false,
): void {
  const needsIt = ({ state }: ItemHistory) =>
    state !== "killed" && (kind === "kill" || state !== "held");
  const others = (history.items ?? []).filter((it) => it.uri !== item.uri && needsIt(it));
  const [every, only] = [radio(), radio()];
  const [reason, reasonLabel] = reasonField(true, lastReason ?? "");
  const noHeadline = element("input", { type: "checkbox" });
  noHeadline.checked = hadNoHeadline;
  const shown = new Set([item, ...others].map(({ uri }) => uri));
  const isWanted = ({ uri }: ItemHistory) => (every.checked ? shown.has(uri) : uri === item.uri);
  /** When each try was signed, which tells this dialog's sign-offs from colleagues'. */
  const signedMillis = new Set<number>();
  const { handIns } = history.story;
  const tellWhatElseHappened = async () => {
    const { items = [] } = await history.fetch().catch(() => history);
    if (!history.story.denial && items.length > 0 && items.every(({ state }) => state === "killed"))
      history.story.takeBack(handIns);
    const overtaken = items.filter(
      (it) => isWanted(it) && !needsIt(it) && !signedMillis.has(Date.parse(it.head.signedAt)),
    );
    if (overtaken.length > 0)
      await ask(`Your ${kind} was overtaken`, overtaken.map(whoWithdrew), "Close");
    const unseen = !only.checked && items.find((it) => !shown.has(it.uri) && needsIt(it));
    if (unseen) askToWithdraw(history, kind, unseen, reason.value, noHeadline.checked);
  };
  const form = sendForm(
    {
      history,
      action: `Send the ${kind}`,
      isDestructive: kind === "kill",
      effect: WORDING[kind].effect,
      // It follows whatever is the latest by then, so a colleague's update does not escape it.
      prepare: async (signedAt, items) => {
        signedMillis.add(Date.parse(signedAt));
        return items
          .filter((it) => isWanted(it) && needsIt(it))
          .map((it) => ({
            kind,
            signedAt,
            follows: it.latest,
            words: undefined,
            reason: reason.value.toWellFormed(),
            ...(noHeadline.checked && { withoutHeadline: true }),
          }));
      },
      onSent: () => {
        dialog.close();
        void tellWhatElseHappened();
      },
    },
    lastReason !== undefined &&
      warning(
        `Meanwhile ${item.head.by} has sent this.`,
        `Your ${kind} has gone, but did not include it.`,
      ),
    itemList(history, [item]),
    others.length > 0 &&
      element(
        "div",
        { class: "warning", role: "radiogroup", "aria-label": "Which items" },
        element(
          "p",
          {},
          element("strong", {}, `This story has ${count(others.length, "other live item")}.`),
        ),
        itemList(
          history,
          others.toSorted((a, b) => numberOf(b) - numberOf(a)),
        ),
        element("label", {}, every, `${WORDING[kind].title} all ${others.length + 1}`),
        element("label", {}, only, "Only this one"),
      ),
    reasonLabel,
    element("label", {}, noHeadline, "Leave out the headline and slug"),
  );
  const dialog = openDialog("brief", WORDING[kind].title, form);
  // The Enter that sent the last one must not send this too.
  if (lastReason === undefined) reason.focus();
}

function whoWithdrew(item: ItemHistory): string {
  const { by, reason } = item.head;
  return `Meanwhile ${by} has ${item.state} ${quoted(titleOf(item))}. That stands, with the reason ${quoted(reason)}.`;
}

function radio(): HTMLInputElement {
  return element("input", { type: "radio", name: "items", required: "" });
}

function itemList(history: SignOffHistory, items: ItemHistory[]): HTMLElement {
  return element(
    "ul",
    { class: "item-list", ...(items.length > 3 && { tabindex: "0" }) },
    ...items.map((item, index) =>
      element(
        "li",
        {},
        ...stateTags([item.state]),
        element(
          "span",
          { dir: "auto" },
          ...withInvisibleBadges(titleOf(item)),
          element("span", { class: "when" }, extentOf(item)),
          numberOf(item) > 0 && index < MOST_QUOTED && firstWords(history, item, true),
        ),
        element("time", { class: "when" }, moment(Date.parse(item.head.signedAt))),
      ),
    ),
  );
}
