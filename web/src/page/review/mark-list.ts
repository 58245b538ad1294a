import type { EditorView } from "@codemirror/view";
import type { Laptop, Section, Story, StoryVersion } from "../../laptop";
import { alreadyChosen } from "../editor/exact-deletes";
import { button, element } from "../element";
import type { RecentArrivals } from "../recent-arrivals";
import { wordingsOf } from "./alternative-wordings";
import type { ClashMarks, Examination, Mark } from "./clash-marks";
import type { MarkStatus } from "./clashes";
import { describeMark, offerWordings } from "./mark-card";
import { type Card, MarkNavigator, SECTIONS_IN_ORDER } from "./mark-navigator";
import { READING_MILLIS } from "./reading-delay";
import type { ReviewAnnotations } from "./review-annotations";
import { RESOLVE } from "./unseen-edits";

/** A card describes at most this many of a mark's sentences. */
const MAX_SENTENCES_DRAWN = 24;

const HEADINGS: Record<MarkStatus, { title: string; noun: string; remark: string }> = {
  unchecked: {
    title: "Marks to check",
    noun: "mark",
    remark: "Nobody has read how these sentences came out. Your check counts for everybody.",
  },
  checked: {
    title: "Waiting for an editor",
    noun: "mark that waits",
    remark: "These have been checked. A sign-off warns of them until an editor has checked them.",
  },
  cleared: {
    title: "Checked by an editor",
    noun: "cleared mark",
    remark: "These are marked again if a change arrives that the editor had not seen.",
  },
};

export interface MarkListOptions {
  laptop: Laptop;
  story: Story;
  annotations: ReviewAnnotations;
  recent: RecentArrivals;
  marks: Record<Section, ClashMarks>;
  views: ReadonlyMap<Section, EditorView>;
  /** Whether the whole story has been scanned. */
  isFinished(): boolean;
  finish(): void;
  onStep(mark: Mark): void;
  onChecked(): void;
}

/** The section of the review pane that lists the marks of one status, with their actions. */
export class MarkList {
  readonly markNavigator: MarkNavigator<Mark["finding"]>;
  readonly #status: MarkStatus;
  readonly #options: MarkListOptions;
  /** What the card shows. A check covers that, and not what has arrived since it was drawn. */
  #shown: { mark: Mark; version: StoryVersion; steps: string } | undefined;

  constructor(status: MarkStatus, options: MarkListOptions) {
    const { title, noun, remark } = HEADINGS[status];
    this.#status = status;
    this.#options = options;
    const whenEmpty = () =>
      options.isFinished()
        ? "Nothing to check. A sentence is marked here when two people change it at once."
        : "Looking…";
    this.markNavigator = new MarkNavigator({
      title,
      noun,
      places: () => this.all(),
      remark: () =>
        this.markNavigator.size > 0 ? remark : status === "unchecked" ? whenEmpty() : "",
      draw: (mark) => this.#draw(mark),
      onStep: options.onStep,
    });
  }

  /** In the order of the page. */
  all(): Mark[] {
    const lists = SECTIONS_IN_ORDER.map((section) =>
      this.#options.marks[section].all(this.#status),
    );
    return ([] as Mark[]).concat(...lists);
  }

  #draw(mark: Mark): Card {
    const { laptop, story } = this.#options;
    const status = this.#status;
    const text = story.section(mark.text.sectionName);
    const sentences = this.#examine(mark, MAX_SENTENCES_DRAWN);
    this.#shown = { mark, version: story.version(), steps: stepsIn(sentences) };
    const passage = describeMark(text, mark, sentences, status);
    const mayCheck =
      status === "unchecked" ? laptop.role !== "reader" : status === "checked" && laptop.isEditor;
    if (!mayCheck) return { passage, actions: [] };
    const isWhole = mark.finding.length <= MAX_SENTENCES_DRAWN;
    const wordings = status === "unchecked" && isWhole ? wordingsOf(text, sentences, status) : [];
    const buttons = element(
      "div",
      { class: "card-actions" },
      button({ class: "button primary" }, () => this.#checkShown(), "Checked"),
      button({ class: "button" }, () => this.#edit(), "Edit"),
      this.markNavigator.size > 1 && button({ class: "tool" }, () => this.#checkAll(), "Check all"),
    );
    return {
      passage,
      toRead: this.#shown.steps,
      actions: [buttons, ...offerWordings(wordings, (words) => this.#keep(words))],
    };
  }

  /** A mark's sentences, without those of another status that lie between them. */
  #examine(mark: Mark, most = Infinity): Examination[] {
    const { to } = mark.finding[most - 1] ?? mark;
    const sentences = this.#options.marks[mark.text.sectionName].examine({ from: mark.from, to });
    return sentences.filter(({ clashes }) => clashes.status() === this.#status);
  }

  #checkShown(): void {
    if (this.#shown) this.#check(this.#examine(this.#shown.mark), this.#shown.version);
  }

  #check(sentences: readonly Examination[], seen = this.#options.story.version()): void {
    const { annotations, laptop, onChecked } = this.#options;
    annotations.check(
      sentences.flatMap(({ effects }) => effects.filter((effect) => seen.has(effect))),
      laptop.isEditor,
    );
    onChecked();
  }

  /** Leaves the marks that have only just come, since the user cannot have meant those. */
  #checkAll(): void {
    const { finish, recent } = this.#options;
    const since = performance.now() - READING_MILLIS;
    finish();
    this.#check(
      this.all().flatMap((mark) => this.#examine(mark)),
      { has: ({ author, step }) => step < recent.firstAfter(author, since) },
    );
  }

  #edit(): void {
    const section = this.markNavigator.place?.text.sectionName;
    this.markNavigator.step(0);
    if (section) this.#options.views.get(section)?.focus();
  }

  /** Gives the selected mark this wording and checks it, unless it has changed meanwhile. */
  #keep(words: string): void {
    const { story, marks, views, finish } = this.#options;
    finish();
    const mark = this.markNavigator.place;
    const section = mark?.text.sectionName ?? "body";
    const view = views.get(section);
    const text = story.section(section);
    const sentences = mark ? this.#examine(mark) : [];
    const shown = this.#shown;
    const isAsShown = shown && stepsIn(sentences) === shown.steps;
    const wordings = mark && isAsShown ? wordingsOf(text, sentences, this.#status) : [];
    const wording = wordings.find((each) => each.text === words);
    if (!mark || !view || !wording) {
      this.markNavigator.refresh();
      return;
    }
    const before = text.slice(mark.from, mark.to);
    // When one copy of a twice-moved passage is removed, the copy that stays counts as checked too.
    const twins = this.all()
      .filter((each) => words === "" && each !== mark && each.text === mark.text)
      .map(({ from, to }) => ({ from, to }))
      .filter(({ from, to }) => text.slice(from, to) === before);
    // A colleague may be removing the other copy at the same moment. So whoever removes the later
    // copy also retypes the earlier one, and the passage cannot be lost.
    const last = twins.at(-1);
    const anew = last && last.to <= mark.from ? [{ ...last, insert: before }] : [];
    const changes = view.state.changes([...anew, ...wording.splices]);
    const read = (words === "" ? twins : [mark]).map(({ from, to }) => ({
      from: changes.mapPos(from, -1),
      to: changes.mapPos(to, 1),
    }));
    view.dispatch({ changes, userEvent: RESOLVE, annotations: alreadyChosen.of(true) });
    finish();
    this.#check(read.flatMap((range) => marks[section].examine(range)));
  }
}

/** Differs between two marks, and whenever anybody changes one. */
function stepsIn(sentences: readonly Examination[]): string {
  return sentences
    .flatMap(({ effects }) => effects.map(({ author, step }) => `${author.key} ${step}`))
    .join();
}
