import { isolateHistory } from "@codemirror/commands";
import type { Range } from "@codemirror/state";
import { Decoration, EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { avatar } from "../avatar";
import { openDialog } from "../dialog";
import { Galley } from "../editor/galley";
import { button, element, fill, say } from "../element";
import { FIELD_LABELS, inWords } from "../fields";
import { inColourOf } from "../hues";
import { iconButton } from "../icons";
import { figure, moment } from "../phrases";
import { restoration } from "./restoration";
import { type Revision, type Run, Timeline } from "./timeline";

/** The list is a page of this many, so it is as quick with a hundred thousand revisions. */
const LISTED = 50;
const MARKS = {
  added: Decoration.mark({ tagName: "ins" }),
  cut: Decoration.mark({ tagName: "del" }),
};
const HOW_TO_RESTORE =
  "Select a passage. Its words come back, and any typed among them since are cut. You can undo that.";

/** Steps back through a story, shows who changed what, and restores a passage into `editor`. */
export function showHistory(story: Story, editor: EditorView): void {
  const timeline = new Timeline(story);
  if (timeline.revisions.length > 0) new HistoryDialog(story, timeline, editor).open();
  else openDialog("brief", "History", element("p", {}, "Nothing has been written yet."));
}

class HistoryDialog {
  readonly #story: Story;
  readonly #timeline: Timeline;
  readonly #editor: EditorView;
  readonly #galley = new Galley("The story as it was");
  readonly #slider = element("input", { type: "range", "aria-label": "Revision", min: "0" });
  readonly #counter = element("span", { class: "when" });
  readonly #fields = element("ul", { class: "field-changes" });
  readonly #list = element("ul", { class: "revisions", "aria-label": "Revisions" });
  readonly #remark = element("p", { class: "remark", role: "status" });
  readonly #restore = button({ class: "button primary" }, () => this.#put(), "Restore selection");
  #dialog: HTMLDialogElement | undefined;
  #runs: Run[] = [];
  /** Where this revision's changes are, and which of them was last brought into view. */
  #places: number[] = [];
  #place = -1;
  #index = 0;
  #listedPage = -1;

  constructor(story: Story, timeline: Timeline, editor: EditorView) {
    this.#story = story;
    this.#timeline = timeline;
    this.#editor = editor;
  }

  open(): void {
    const last = this.#timeline.revisions.length - 1;
    this.#slider.max = String(last);
    this.#slider.addEventListener("input", () => this.#show(this.#slider.valueAsNumber));
    this.#dialog = openDialog(
      "history",
      "History",
      element(
        "div",
        { class: "scrubber" },
        iconButton("next", "Earlier", () => this.#show(Math.max(0, this.#index - 1))),
        iconButton("previous", "Later", () => this.#show(Math.min(last, this.#index + 1))),
        this.#slider,
        this.#counter,
        button({ class: "button" }, () => this.#showNextChange(), "Next change"),
      ),
      element(
        "div",
        { class: "past" },
        element("div", {}, this.#fields, this.#galley.element),
        this.#list,
      ),
      !this.#editor.state.readOnly &&
        element("div", { class: "dialog-actions" }, this.#remark, this.#restore),
    );
    this.#dialog.addEventListener("close", () => this.#galley.view.destroy());
    this.#show(last);
    this.#slider.focus();
  }

  #show(index: number): void {
    const revision = this.#revision(index);
    this.#index = index;
    this.#runs = this.#timeline.runsAt(index);
    const marks: Range<Decoration>[] = [];
    let at = 0;
    for (const { text, change } of this.#runs) {
      if (change) marks.push(MARKS[change].range(at, at + text.length));
      at += text.length;
    }
    this.#galley.show(
      this.#runs.map(({ text }) => text).join(""),
      EditorView.decorations.of(Decoration.set(marks)),
      EditorView.updateListener.of(({ selectionSet }) => selectionSet && this.#offerRestore()),
    );
    inColourOf(revision.user, this.#galley.element);
    this.#places = marks.filter(({ from }, i) => marks[i - 1]?.to !== from).map(({ from }) => from);
    this.#place = -1;
    this.#showNextChange();
    this.#offerRestore();

    this.#slider.valueAsNumber = index;
    this.#slider.ariaValueText = `${revision.user}, ${moment(revision.timeMillis)}`;
    say(this.#counter, `${figure(index + 1)} of ${figure(this.#timeline.revisions.length)}`);
    fill(
      this.#fields,
      ...[...revision.fields].map(([name, value]) =>
        element(
          "li",
          {},
          element("span", { class: "eyebrow" }, FIELD_LABELS[name]),
          " ",
          inWords(name, value) || "(cleared)",
        ),
      ),
    );
    this.#markInList();
  }

  #showNextChange(): void {
    if (this.#places.length === 0) return;
    this.#place = (this.#place + 1) % this.#places.length;
    const at = this.#places[this.#place] as number;
    this.#galley.view.dispatch({ effects: EditorView.scrollIntoView(at, { y: "center" }) });
  }

  #offerRestore(): void {
    this.#restore.disabled = this.#galley.view.state.selection.main.empty;
    say(this.#remark, HOW_TO_RESTORE);
  }

  /** The list is newest first, and is redrawn only for another page, so that focus stays in it. */
  #markInList(): void {
    const last = this.#timeline.revisions.length - 1;
    const page = Math.floor((last - this.#index) / LISTED);
    const newest = last - page * LISTED;
    if (page !== this.#listedPage) {
      this.#listedPage = page;
      const length = Math.min(LISTED, newest + 1);
      fill(this.#list, ...Array.from({ length }, (_, row) => this.#row(newest - row)));
    }
    this.#list.querySelector("[aria-current]")?.removeAttribute("aria-current");
    const current = this.#list.children[newest - this.#index]?.firstElementChild;
    current?.setAttribute("aria-current", "true");
    current?.scrollIntoView({ block: "nearest" });
  }

  #row(index: number): HTMLElement {
    const { user, timeMillis, added, cut, fields } = this.#revision(index);
    const deeds = [
      added > 0 && `added ${figure(added)}`,
      cut > 0 && `cut ${figure(cut)}`,
      fields.size > 0 && `set ${[...fields.keys()].join(", ")}`,
    ];
    return element(
      "li",
      {},
      button(
        {},
        () => this.#show(index),
        avatar(user),
        element("strong", {}, user),
        element("span", { class: "when" }, moment(timeMillis)),
        element("span", { class: "deed" }, deeds.filter(Boolean).join(", ") || "no lasting change"),
      ),
    );
  }

  #put(): void {
    const selected = this.#galley.view.state.selection.main;
    const { changes, from, to } = restoration(this.#story, this.#runs, selected.from, selected.to);
    if (changes.length === 0) {
      say(this.#remark, "That passage already reads this way.");
      return;
    }
    const made = this.#editor.state.changes(changes);
    this.#dialog?.close();
    this.#editor.dispatch({
      changes: made,
      selection: { anchor: from, head: to + made.newLength - made.length },
      annotations: isolateHistory.of("full"),
      scrollIntoView: true,
    });
    this.#editor.focus();
  }

  #revision(index: number): Revision {
    return this.#timeline.revisions[index] as Revision;
  }
}
