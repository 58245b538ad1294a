import { type Extension, Transaction } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, keymap, ViewPlugin } from "@codemirror/view";
import type { Laptop, Story } from "../../laptop";
import { button, element, say } from "../element";
import { FIELD_LABELS } from "../fields";
import { icon } from "../icons";
import type { Notices } from "../notices";
import { count, figure, listed, names } from "../phrases";
import type { Pane, SidePanel } from "../story/side-panel";
import { throttle } from "../throttle";
import { Absences } from "./absences";
import { findClashes } from "./clashes";
import { FieldReview } from "./field-review";
import { CLASH, CURRENT, MISSED, marks } from "./marks";
import { Reviewed } from "./reviewed";
import { Stepper } from "./stepper";
import { type Place, Survey } from "./survey";

/** The surveys work this long, then rest this long, so that a key never waits for them. */
const WORK_MILLIS = 4;
const REST_MILLIS = 8;

/**
 * Review after a merge: the places where two people changed the same words or field, and what
 * changed while the user was away. Both are worked out from the story itself, so they cost no traffic.
 */
export class Review implements Pane {
  readonly title = "Review";
  readonly #badge = element("span", { class: "badge", hidden: "" });
  readonly opener = element(
    "button",
    { type: "button", class: "tool review" },
    icon("review"),
    element("span", { class: "label" }, "Review"),
    this.#badge,
  );
  readonly element: HTMLElement;
  readonly extension: Extension;
  /** The clashes that this user has not checked. */
  readonly clashes: Survey;
  readonly #missed: Survey;
  readonly #fields: FieldReview;
  readonly #reviewed: Reviewed;
  readonly #absences: Absences;
  readonly #clashStepper: Stepper;
  readonly #missedStepper: Stepper;
  readonly #story: Story;
  readonly #notices: Notices;
  readonly #panel: SidePanel;
  readonly #workSoon = throttle(REST_MILLIS, () => this.#work());
  readonly #refreshSoon = throttle(250, () => this.refresh());
  #view: EditorView | undefined;
  #lastUsed: Stepper | undefined;
  #returned = false;

  constructor(
    laptop: Laptop,
    story: Story,
    header: HTMLElement,
    notices: Notices,
    panel: SidePanel,
  ) {
    const { user } = laptop;
    this.#story = story;
    this.#notices = notices;
    this.#panel = panel;
    this.#reviewed = new Reviewed(user, story.id);
    this.#absences = new Absences(user, story, () => {
      this.#returned = true;
      this.#missed.sweep();
      this.#workSoon();
    });
    this.clashes = new Survey(story, (doc, from, to) =>
      findClashes(story, doc, from, to).filter((clash) => !this.#reviewed.has(clash)),
    );
    this.#missed = new Survey(story, (_, from, to) => this.#absences.find(from, to));

    this.#fields = new FieldReview(story, {
      header,
      readOnly: laptop.role === "reader",
      reviewed: this.#reviewed,
      absences: this.#absences,
      onChecked: () => {
        this.refresh();
        panel.element.focus();
      },
    });
    story.onFields(this.#refreshSoon);

    this.#clashStepper = new Stepper(story, this.clashes, {
      title: "Same words changed",
      noun: "clash",
      explanation: "Neither had seen the other’s change, so both were kept. Check how it reads.",
      whenEmpty: "Nothing to check. When two people change the same words at once, it shows here.",
      actions: [
        button({ class: "button primary" }, () => this.#checkOne(), "Mark as checked"),
        button({ class: "button" }, () => this.#editClash(), "Edit"),
        button({ class: "tool" }, () => this.#checkAll(), "Mark all"),
      ],
      concerns: ({ findings }, deed) =>
        findings.some(({ deeds }) => deeds.some((other) => story.concurrent(deed, other))),
      onStep: (place) => this.#goTo(place, this.#clashStepper),
    });
    this.#missedStepper = new Stepper(story, this.#missed, {
      title: "While you were away",
      noun: "change",
      explanation: "These changes arrived when you reconnected.",
      whenEmpty: "You have missed nothing in the text.",
      actions: [button({ class: "button" }, () => this.#forgetMissed(), "Clear highlights")],
      concerns: (_, deed) => this.#absences.missed(deed),
      onStep: (place) => this.#goTo(place, this.#missedStepper),
    });
    this.element = element(
      "div",
      {},
      this.#fields.element,
      this.#clashStepper.element,
      this.#missedStepper.element,
    );
    this.extension = this.#inEditor();
    panel.add(this);
  }

  /** The unchecked clashes that touch a range, once the whole story has been looked at. */
  clashesIn(from: number, to: number): Place[] {
    this.#finishSurvey();
    return this.clashes.between(from, to);
  }

  get fieldClashes(): number {
    return this.#fields.clashes().length;
  }

  /** Opens the pane, at one of the clashes in the text if it is given one. */
  visit(clash: Place | undefined): void {
    this.#panel.show(this);
    if (clash) {
      this.#clashStepper.take(clash);
      this.#clashStepper.step(0);
    }
    this.#panel.element.focus();
  }

  refresh(): void {
    const unchecked = this.clashes.size + this.fieldClashes;
    say(this.#badge, figure(unchecked));
    this.#badge.toggleAttribute("hidden", unchecked === 0);
    this.#fields.refresh();
    if (this.element.isConnected) {
      this.#clashStepper.refresh();
      this.#missedStepper.refresh();
    }
    if (this.#returned && this.#missed.finished) this.#announceReturn();
    // An empty transaction has the marks drawn again.
    this.#view?.dispatch();
  }

  #inEditor(): Extension {
    const stepBy = (by: number) => () => {
      const first = this.#lastUsed !== this.#clashStepper || !this.element.isConnected;
      if (this.clashes.size > 0) this.#clashStepper.step(first ? 0 : by);
      else this.visit(undefined);
      return true;
    };
    return [
      ViewPlugin.define((view) => {
        this.#view = view;
        this.clashes.sweep();
        this.#workSoon();
        this.#story.onChange((changes) => {
          this.clashes.received(changes);
          this.#workSoon();
        });
        return {
          update: ({ changes, transactions }) => {
            if (changes.empty || transactions[0]?.annotation(Transaction.remote)) return;
            changes.iterChangedRanges((_, __, from, to) => this.clashes.changed(from, to));
            this.#workSoon();
          },
        };
      }),
      EditorView.decorations.of((view) => this.#marks(view)),
      EditorView.domEventHandlers({ click: (_, view) => this.#takeClashAtCaret(view) }),
      keymap.of([{ key: "F8", run: stepBy(1), shift: stepBy(-1) }]),
    ];
  }

  #work(): void {
    const doc = this.#view?.state.doc;
    if (!doc) return;
    const deadline = performance.now() + WORK_MILLIS;
    while (!this.#missed.finished || !this.clashes.finished) {
      if (performance.now() >= deadline) {
        this.#workSoon();
        break;
      }
      this.#missed.step(doc);
      if (!this.#story.prepareConcurrency()) this.clashes.step(doc);
    }
    this.#refreshSoon();
  }

  #marks(view: EditorView): DecorationSet {
    const current = this.element.isConnected ? this.#lastUsed?.place : undefined;
    const all = view.visibleRanges.flatMap(({ from, to }) => [
      ...marks(view, this.#missed.between(from, to), MISSED),
      ...marks(view, this.clashes.between(from, to), CLASH),
    ]);
    return Decoration.set([...marks(view, current ? [current] : [], CURRENT), ...all], true);
  }

  #goTo(place: Place, stepper: Stepper): void {
    this.#lastUsed = stepper;
    this.#panel.show(this);
    this.#view?.dispatch({
      selection: { anchor: place.to },
      effects: EditorView.scrollIntoView(place.from, { y: "center" }),
    });
    this.refresh();
    stepper.element.scrollIntoView({ block: "nearest" });
  }

  #takeClashAtCaret(view: EditorView): void {
    const { head } = view.state.selection.main;
    const [place] = this.clashes.between(head, head);
    if (!place || !this.element.isConnected) return;
    this.#lastUsed = this.#clashStepper;
    this.#clashStepper.take(place);
    this.refresh();
  }

  #editClash(): void {
    this.#clashStepper.step(0);
    this.#view?.focus();
  }

  #checkOne(): void {
    const { place } = this.#clashStepper;
    if (!place || !this.#view) return;
    this.#reviewed.add(place.findings);
    this.clashes.look(this.#view.state.doc, place.from, place.to);
    this.#clashStepper.step(0);
    if (this.clashes.size === 0) this.#finish();
  }

  #checkAll(): void {
    // A clash that the survey has yet to reach would be taken as checked along with the rest.
    this.#finishSurvey();
    this.#reviewed.addAll(this.clashes.findings());
    this.clashes.clear();
    this.#finish();
  }

  #finishSurvey(): void {
    const doc = this.#view?.state.doc;
    while (doc && !this.clashes.finished) this.clashes.step(doc);
  }

  #forgetMissed(): void {
    this.#absences.forget();
    this.#missed.clear();
    this.#notices.set("return", undefined);
    this.#finish();
  }

  #finish(): void {
    this.#lastUsed = undefined;
    this.refresh();
    this.#view?.focus();
  }

  #announceReturn(): void {
    this.#returned = false;
    const fields = this.#fields.missed();
    const changed = fields.map(({ name }) => `the ${FIELD_LABELS[name].toLowerCase()}`);
    if (this.#missed.size > 0) changed.push(count(this.#missed.size, "place"));
    if (changed.length === 0) return;
    const users = new Set(fields.map(({ set }) => set.author.user));
    for (const { deeds } of this.#missed.findings()) {
      for (const { author } of deeds) users.add(author.user);
    }
    const review = () => {
      this.#notices.set("return", undefined);
      if (this.fieldClashes === 0)
        (this.clashes.size > 0 ? this.#clashStepper : this.#missedStepper).step(0);
      this.visit(undefined);
    };
    this.#notices.set("return", {
      alarm: false,
      title: "While you were away,",
      detail: `${names([...users])} changed ${listed(changed)}.`,
      actions: {
        ...(this.#missed.size + this.fieldClashes > 0 && { "Review changes": review }),
        Dismiss: () => this.#forgetMissed(),
      },
    });
  }
}
