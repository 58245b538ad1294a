import type { EditorView } from "@codemirror/view";
import type { Laptop, Story } from "../../laptop";
import { avatar } from "../avatar";
import { openDialog } from "../dialog";
import { Galley } from "../editor/galley";
import { button, element, fill, say } from "../element";
import { icon } from "../icons";
import { count, moment } from "../phrases";
import type { Review } from "../review/review";
import type { Pane } from "../story/side-panel";
import { throttle } from "../throttle";
import { fieldList } from "./field-list";
import { askToSignOff, type Desk } from "./sign-off-dialog";
import { type Kind, Refusal, type SignOff, SignOffs } from "./sign-offs";

const RETRY_MILLIS = 2_000;
const DONE: Record<Kind, string> = {
  release: "Released",
  correction: "Corrected",
  hold: "Held",
  kill: "Killed",
};
const NEXT: Record<Kind, Partial<Record<Kind, string>>> = {
  release: { correction: "Correct", hold: "Hold", kill: "Kill" },
  correction: { correction: "Correct", hold: "Hold", kill: "Kill" },
  hold: { release: "Release", kill: "Kill" },
  kill: {},
};

/** The story's sign-offs, newest first, and for an editor the buttons that make more. */
export class WirePane implements Pane {
  readonly title = "Wire";
  readonly opener = element(
    "button",
    { type: "button", class: "tool review" },
    icon("wire"),
    element("span", { class: "label" }, "Wire"),
  );
  readonly element: HTMLElement;
  readonly #desk: Desk;
  readonly #maySign: boolean;
  readonly #remark = element("p", { class: "remark", role: "status" }, "Looking…");
  readonly #list = element("ul", { "aria-label": "Sign-offs" });
  readonly #retrySoon = throttle(RETRY_MILLIS, () => this.refresh());
  #asked = 0;
  #shown = "";

  constructor(laptop: Laptop, story: Story, editor: EditorView, review: Review) {
    this.#desk = { story, editor, review, signOffs: new SignOffs(story.id) };
    this.#maySign = laptop.role === "editor" || laptop.role === "admin";
    this.element = element(
      "div",
      { class: "wire-pane" },
      this.#maySign &&
        button({ class: "button primary" }, () => this.#sign("release"), "Sign off…"),
      this.#remark,
      this.#list,
    );
    story.onSignOff(() => this.refresh());
  }

  refresh(): void {
    if (!this.element.isConnected) return;
    const asked = ++this.#asked;
    this.#desk.signOffs.list().then(
      ({ signOffs }) => asked === this.#asked && this.#show(signOffs),
      (failure) => {
        if (asked !== this.#asked) return;
        const why = failure instanceof Refusal ? failure.message : "The desk is out of reach.";
        say(this.#remark, `${why} This list may be old.`);
        this.#retrySoon();
      },
    );
  }

  #show(signOffs: SignOff[]): void {
    say(this.#remark, signOffs.length === 0 ? "Nothing has gone to the wire." : "");
    // Drawing it again would take the focus from its buttons.
    if (this.#shown === JSON.stringify(signOffs)) return;
    this.#shown = JSON.stringify(signOffs);
    fill(this.#list, ...signOffs.toReversed().map((signOff) => this.#card(signOff)));
  }

  #card(signOff: SignOff): HTMLElement {
    const { id, kind, revision, by, signedAt, words, fields, reason, withdrawn } = signOff;
    const next = this.#maySign && signOff.followedBy.length === 0 ? NEXT[kind] : {};
    const facts = [
      fields.headline ?? fields.slug,
      words && count(words.to - words.from, "character"),
      fields.embargo && `embargo ${moment(Date.parse(fields.embargo))}`,
      withdrawn && "withdrawn before it went out",
    ];
    return element(
      "li",
      { class: `card signed ${kind}` },
      element(
        "div",
        { class: "card-head" },
        element("h3", {}, DONE[kind]),
        element("span", {}, `version ${revision}`),
        element("time", { class: "when" }, moment(Date.parse(signedAt))),
      ),
      element("p", { class: "signer" }, avatar(by), by),
      element("p", { class: "remark", dir: "auto" }, facts.filter(Boolean).join(" · ")),
      reason !== "" && element("p", { class: "why", dir: "auto" }, reason),
      signOff.conflictsWith.length > 0 &&
        element(
          "p",
          { class: "warning" },
          `Conflict: another version ${revision} was made at the same time. Both were kept.`,
        ),
      element(
        "div",
        { class: "card-actions" },
        words !== null && button({ class: "button" }, () => this.#read(signOff), "Read"),
        ...Object.entries(next).map(([later, label]) =>
          button({ class: "button" }, () => this.#sign(later as Kind, id), label),
        ),
      ),
    );
  }

  #sign(kind: Kind, follows?: string): void {
    askToSignOff(this.#desk, kind, follows).addEventListener("close", () => this.refresh());
  }

  #read({ id, kind, by, fields }: SignOff): void {
    this.#desk.signOffs.text(id).then(
      (text) => {
        const galley = new Galley("Words signed off");
        galley.show(text);
        const dialog = openDialog(
          "sign-off",
          `${DONE[kind]} by ${by}`,
          fieldList(fields),
          galley.element,
        );
        dialog.addEventListener("close", () => galley.view.destroy());
      },
      (failure) =>
        say(
          this.#remark,
          failure instanceof Refusal ? failure.message : "The desk is out of reach.",
        ),
    );
  }
}
