import type { Laptop } from "../../laptop";
import { avatar } from "../avatar";
import { openDialog } from "../dialog";
import { ReadOnlyView } from "../editor/read-only-view";
import { button, type Child, element, fill, say } from "../element";
import { zonedTime } from "../embargo";
import { moment } from "../format";
import { icon } from "../icons";
import type { Notices } from "../notices";
import type { Pane } from "../story/side-panel";
import { STATE_LABELS, stateTags } from "../wire-state";
import { askToSignOff, dialogScript } from "./dialog-script";
import { watchEmbargo } from "./embargo-notice";
import { fieldList } from "./field-list";
import { firstWords } from "./first-words";
import { styledExcerpt } from "./formatting-to-approve";
import { invisibleBadges, withInvisibleBadges } from "./invisible-badges";
import { findInvisible } from "./invisible-characters";
import { sentStyles } from "./sent-styles";
import type { SignOffContext } from "./sign-off-dialog";
import { extentOf, type ItemHistory, SignOffHistory, titleOf } from "./sign-off-history";
import { type Kind, Refusal, type SignOff } from "./sign-offs";
import { numberOf } from "./takes";
import { watchUnsentChanges } from "./unsent-changes";
import { askToWithdraw } from "./withdrawal-dialog";

const FIRST_CARDS = 30;
const KINDS: Record<Kind, string> = {
  release: "Release",
  update: "Update",
  correction: "Correction",
  hold: "Hold",
  kill: "Kill",
};

const isTake = ({ lastWords }: ItemHistory) => lastWords.fields.take !== undefined;

/** The story's items on the wire, the latest first, and for an editor the buttons that send more. */
export class SignOffPane implements Pane {
  readonly title = "Wire";
  readonly opener = element(
    "button",
    { type: "button", class: "tool review" },
    icon("wire"),
    element("span", { class: "label" }, "Wire"),
  );
  /**
   * The story's state on the wire, for the top bar, and again for the footer of a narrow screen.
   */
  readonly tags = element("span", { class: "wire-states", role: "status" });
  readonly narrowTags = element("span", { class: "wire-states", role: "status" });
  readonly element: HTMLElement;
  readonly #context: SignOffContext;
  readonly #maySign: boolean;
  readonly #actions = element("div", { class: "wire-actions" });
  readonly #remark = element("p", { class: "remark", role: "status" }, "Looking…");
  readonly #list = element("ul", { "aria-label": "Items on the wire" });
  #limit = FIRST_CARDS;
  #shown = "";
  #hasUnsentChanges = false;

  constructor(
    laptop: Laptop,
    page: Omit<SignOffContext, "history" | "user" | "notices">,
    notices: Notices,
  ) {
    const history = new SignOffHistory(page.story);
    this.#context = { ...page, history, user: laptop.user, notices };
    this.#maySign = laptop.isEditor && !page.views.body.state.readOnly;
    this.element = element("div", { class: "wire-pane" }, this.#actions, this.#remark, this.#list);
    if (this.#maySign) dialogScript().catch(console.warn);
    let marksTakes = false;
    history.onChange(() => {
      // A page on plain HTTP cannot hash.
      if (!marksTakes && isSecureContext && history.items?.some(isTake)) {
        marksTakes = true;
        import("./take-margins").then((it) => it.markTakes(this.#context), console.warn);
      }
      this.#showState();
      this.#showItems();
    });
    watchUnsentChanges(this.#context, (hasAny) => {
      if (hasAny === this.#hasUnsentChanges) return;
      this.#hasUnsentChanges = hasAny;
      this.#showState();
    });
    watchEmbargo(this.#context, notices, this.#maySign);
  }

  get history(): SignOffHistory {
    return this.#context.history;
  }

  refresh(): void {
    this.#showItems();
    this.#context.history.refresh();
  }

  #showState(): void {
    // A stop of an item whose words nobody knows may be made up, so it says nothing of this story.
    const states = (this.#context.history.items ?? [])
      .filter(({ signOffs }) => signOffs.some(({ words }) => words))
      .map(({ state }) => state);
    for (const place of [this.tags, this.narrowTags]) {
      const tags = stateTags(states, this.#hasUnsentChanges);
      if (place.textContent !== tags.map((tag) => tag.textContent).join("")) fill(place, ...tags);
    }
  }

  #showItems(): void {
    if (!this.element.isConnected) return;
    const { items, trouble } = this.#context.history;
    if (trouble) say(this.#remark, items ? `${trouble} This list may be old.` : trouble);
    else if (items) say(this.#remark, items.length === 0 ? "Nothing has gone to the wire." : "");
    // Drawing it again would take the focus from its buttons.
    const shows = JSON.stringify([items, this.#limit]);
    if (!items || this.#shown === shows) return;
    this.#shown = shows;
    const hadFocus = this.element.contains(document.activeElement);
    const showAll = () => {
      this.#limit = Infinity;
      this.#showItems();
    };
    const whyNot = element(
      "p",
      { class: "remark" },
      "Only an editor who may write in a story can sign it off.",
    );
    fill(this.#actions, ...(this.#maySign ? this.#mainActions(items) : [whyNot]));
    fill(
      this.#list,
      ...items.slice(0, this.#limit).map((item) => this.#card(item)),
      items.length > this.#limit &&
        element(
          "li",
          { class: "wire-actions" },
          button({ class: "button" }, showAll, `Show all ${items.length}`),
        ),
    );
    if (hadFocus) this.element.closest("aside")?.focus();
  }

  /** Once a story is out, what comes next is mostly a newer version of the same item. */
  #mainActions(items: ItemHistory[]): Child[] {
    const context = this.#context;
    const item = items.find(({ state }) => state !== "killed");
    const anew = () => askToSignOff(context, "release");
    const take = (look: string) =>
      button({ class: look }, () => askToSignOff(context, "take"), "New take…");
    if (!item) {
      const look = items.length > 0 ? "button" : "button primary";
      return [button({ class: look }, anew, "Sign off…"), take("button")];
    }
    const isHeld = item.state === "held";
    const next = () => askToSignOff(context, isHeld ? "release" : "update", item);
    return [
      isTake(item) && take("button primary"),
      button(
        { class: isTake(item) ? "button" : "button primary" },
        next,
        `${isHeld ? "Lift the hold" : "Update"}${isTake(item) ? `${isHeld ? " of" : ""} take ${numberOf(item)}` : ""}…`,
      ),
      button({ class: "button" }, anew, "Separate item…"),
      !isTake(item) && take("button"),
    ];
  }

  #card(item: ItemHistory): HTMLElement {
    const { state, until, keptIn, head, signOffs } = item;
    const before = signOffs.findLast((it) => it.revision < head.revision && !it.withdrawn);
    const stillOut = before?.words ? before : undefined;
    return element(
      "li",
      { class: `card signed ${state}` },
      element(
        "div",
        { class: "card-head" },
        element("h3", { class: `wire-state ${state}` }, STATE_LABELS[state]),
        element("span", {}, `version ${head.revision}`),
      ),
      element("p", { class: "item-title", dir: "auto" }, ...withInvisibleBadges(titleOf(item))),
      isTake(item) && firstWords(this.#context.history, item, this.#maySign),
      element("p", { class: "remark" }, extentOf(item)),
      until !== null && element("p", { class: "until" }, `Until ${zonedTime(new Date(until))}`),
      (until !== null || (keptIn && state === "released")) &&
        stillOut &&
        element("p", {}, `Version ${stillOut.revision} is out meanwhile.`),
      keptIn &&
        element(
          "p",
          { class: "warning" },
          "The desk has been restored, and may have lost a kill of this version. It stays in until an editor sends it again.",
        ),
      element("div", { class: "card-actions" }, ...(this.#maySign ? this.#itemActions(item) : [])),
      element(
        "ul",
        { class: "versions" },
        ...signOffs.toReversed().map((it) => this.#version(it, item)),
      ),
    );
  }

  #itemActions(item: ItemHistory): Child[] {
    if (item.state === "killed") return [];
    const context = this.#context;
    const action = (label: string, act: () => void) => button({ class: "button" }, act, label);
    const kill = action("Kill", () => askToWithdraw(context.history, "kill", item));
    const correct = action("Correct", () => askToSignOff(context, "correction", item));
    if (item.state === "held")
      return [action("Release", () => askToSignOff(context, "release", item)), correct, kill];
    return [
      action("Update", () => askToSignOff(context, "update", item)),
      correct,
      action("Hold", () => askToWithdraw(context.history, "hold", item)),
      kill,
    ];
  }

  #version(signOff: SignOff, { tooLate }: ItemHistory): HTMLElement {
    const { kind, revision, by, signedAt, words, reason, withdrawn, conflictsWith } = signOff;
    return element(
      "li",
      {},
      avatar(by),
      element(
        "span",
        {},
        element("strong", {}, `${revision} · ${KINDS[kind]}`),
        element("span", { class: "when" }, `${by}, ${moment(Date.parse(signedAt))}`),
      ),
      words !== null && button({ class: "tool" }, () => this.#read(signOff), "Read"),
      reason !== "" && element("p", { class: "why", dir: "auto" }, ...withInvisibleBadges(reason)),
      withdrawn && element("p", { class: "remark" }, "Withdrawn before it went out"),
      tooLate.includes(signOff.id) &&
        element("p", { class: "warning" }, "Not withdrawn in time: clients may have this version."),
      conflictsWith.length > 0 &&
        element(
          "p",
          { class: "warning" },
          `Conflict: another version ${revision} was made at the same time. Both were kept.`,
        ),
    );
  }

  #read({ id, kind, revision, by, fields, words }: SignOff): void {
    const { history } = this.#context;
    const { signOffs } = history;
    Promise.all([signOffs.text(id), words?.htmlSha256 ? signOffs.html(id) : ""]).then(
      ([text, html]) => {
        const sent = { text, spans: sentStyles(text, html) };
        const styles = styledExcerpt(sent, { from: 0, to: text.length });
        const readOnlyView = new ReadOnlyView("Words signed off");
        readOnlyView.show(text, styles, invisibleBadges(text, findInvisible(text)));
        readOnlyView.element.dataset.empty =
          text === "" ? "No text: only the fields above were sent." : "";
        const dialog = openDialog(
          "sign-off",
          `Version ${revision}: ${KINDS[kind].toLowerCase()} by ${by}`,
          fieldList(fields, history.nowMillis),
          readOnlyView.element,
        );
        dialog.addEventListener("close", () => readOnlyView.view.destroy());
      },
      (failure) =>
        say(
          this.#remark,
          failure instanceof Refusal ? failure.message : "The desk is out of reach.",
        ),
    );
  }
}
