import type { Deed, FieldChange, Section, Step, Story } from "../../laptop";
import { button, element } from "../element";
import { FIELD_LABELS, REPLACED_FIELDS } from "../fields";
import { count, listed, names } from "../format";
import type { Notices } from "../notices";
import { SECTIONS_IN_ORDER } from "./card-index";
import { type Findings, type Place, PlaceScan } from "./place-scan";
import type { Range } from "./sentences";
import { Stepper } from "./stepper";
import { describePassage } from "./tracked-passage";

const CONTEXT_LENGTH = 56;
const MAX_PLACE_LENGTH = 400;

/** Some steps that the user did not see being taken. */
export interface Missed {
  readonly isEmpty: boolean;
  missed(deed: Deed): boolean;
  /** Whether its author's steps up to this one were all seen. */
  isEarlier(step: Step): boolean;
  forget(): void;
}

export interface MissedChangesOptions {
  title: string;
  explanation: string;
  /** Begins the notice, which goes on "ana changed 3 places." */
  noticeTitle: string;
  source: Missed;
  notices: Notices;
  onStep(place: Place): void;
  /** The notice's button was pressed. */
  onReview(): void;
  onForgotten(): void;
}

/** Highlights changes that the user did not see being made, says so once, and steps through them. */
export class MissedChanges {
  readonly stepper: Stepper<Place<Set<string>>>;
  readonly scans: ReadonlyMap<Section, PlaceScan<Set<string>>>;
  readonly #story: Story;
  readonly #options: MissedChangesOptions;
  #isUnannounced = false;

  constructor(story: Story, options: MissedChangesOptions) {
    const { title, explanation, source, onStep } = options;
    this.#story = story;
    this.#options = options;
    this.scans = new Map(
      SECTIONS_IN_ORDER.map((section) => {
        const text = story.section(section);
        return [section, new PlaceScan(text, (range) => find(text, source, range))];
      }),
    );
    this.stepper = new Stepper<Place<Set<string>>>({
      title,
      noun: "change",
      places: () => this.#places(),
      remark: () => (this.#places().length > 0 ? explanation : ""),
      draw: (place) => ({
        passage: describePassage(
          story.section(place.section),
          place,
          CONTEXT_LENGTH,
          (deed) => source.missed(deed),
          (step) => source.isEarlier(step),
        ),
        actions: [
          element(
            "div",
            { class: "card-actions" },
            button({ class: "button" }, () => this.#forget(), "Clear highlights"),
          ),
        ],
      }),
      onStep,
    });
  }

  /** Call this when the source has new missed steps. It starts a scan for them. */
  onMissed(): void {
    this.#isUnannounced = true;
    for (const scan of this.scans.values()) scan.sweep();
  }

  /** The fields whose values were missed. */
  fields(): FieldChange[] {
    return REPLACED_FIELDS.flatMap((name) => this.#story.fieldChange(name) ?? []).filter(
      ({ set }) => this.#options.source.missed(set),
    );
  }

  /** Puts up the notice, once all that is new has been found. */
  announce(): void {
    if (!this.#isUnannounced || [...this.scans.values()].some(({ finished }) => !finished)) return;
    this.#isUnannounced = false;
    const { title, noticeTitle, notices, onReview } = this.#options;
    const placesIn = (section: Section) => this.scans.get(section)?.places.length ?? 0;
    const fields = this.fields();
    const changed = Object.entries(FIELD_LABELS)
      .filter(
        ([name]) => placesIn(name as Section) > 0 || fields.some((field) => field.name === name),
      )
      .map(([, label]) => `the ${label.toLowerCase()}`);
    if (placesIn("body") > 0) changed.push(count(placesIn("body"), "place"));
    if (changed.length === 0) return;
    const users = new Set(fields.map(({ set }) => set.author.user));
    for (const { finding } of this.#places()) for (const user of finding) users.add(user);
    const review = () => {
      notices.set(title, undefined);
      onReview();
    };
    notices.set(title, {
      alarm: false,
      title: noticeTitle,
      detail: `${names([...users])} changed ${listed(changed)}.`,
      actions: { "Show changes": review, Dismiss: () => this.#forget() },
    });
  }

  #places(): Place<Set<string>>[] {
    return [...this.scans.values()].flatMap(({ places }) => places);
  }

  #forget(): void {
    const { title, source, notices, onForgotten } = this.#options;
    source.forget();
    for (const scan of this.scans.values()) scan.clear();
    notices.set(title, undefined);
    onForgotten();
  }
}

/** The places in a range that missed steps changed, each with who took them. */
function find(text: Story, source: Missed, range: Range): Findings<Set<string>> {
  const found: { from: number; to: number; finding: Set<string> }[] = [];
  if (source.isEmpty)
    return { searched: { from: 0, to: text.length }, settled: text.length, found };
  const stretches = text.stretches(range.from, range.to, (step) => source.isEarlier(step));
  for (const { at, length, typed, typedLast, deleted } of stretches) {
    // Text that came and went unseen changed nothing for the user.
    const fleeting = source.missed(typed);
    const deeds = length > 0 ? [fleeting ? typed : typedLast] : fleeting ? [] : deleted;
    const [from, to] = [Math.max(at, range.from), Math.min(at + length, range.to)];
    if (deeds.length === 0 || !deeds.every((deed) => source.missed(deed))) continue;
    if (length > 0 && from >= to) continue;
    let last = found.at(-1);
    if (last && from <= last.to + 1 && (length === 0 || to - last.from <= MAX_PLACE_LENGTH))
      last.to = to;
    else {
      last = { from, to, finding: new Set() };
      found.push(last);
    }
    for (const { author } of deeds) last.finding.add(author.user);
  }
  return { searched: range, settled: range.to, found };
}
