import {
  type AttributedText,
  type Author,
  firstPassing,
  type Id,
  type IdRange,
  type ReadonlyReplica,
  type Step,
  type Way,
} from "../../laptop";
import { isMet, isOnScreen, Reach, Room } from "./reach";
import type { ReviewAnnotations, UnseenClaim } from "./review-annotations";
import { CONTEXT, IN_ENDING, SPACE } from "./sentences";
import { had, idOf, rangesOn, type StepSet, stepOf } from "./steps";
import type { SuggestionBase } from "./suggestion-claims";
import { type Reading, type Role, readBeyond, stretchOf, type Versions } from "./surroundings";
import { type Fragment, textOf, Weave } from "./weave";

/** What a claim says if it opens a card wherever its steps lie. */
const ANYWHERE = { undo: "undo", copied: "pasted", "too-soon": "relabelled" } as const;

/**
 * Edits that are judged together, since their author knew the same of everybody else during all of
 * them: one transaction, or up to 64 keys of one burst on neighbouring characters.
 *
 * It gives every step of the story a *time*. The run's own edits have the times 0, 1, 2 and so on.
 * What its author had seen is at -Infinity, and what came after seeing the whole run is at Infinity.
 * A step whose author had seen just `n` of its edits is at `n - 0.5`. So a step is *unaware* of the
 * edit at time `t` exactly if its time is a fraction below `t`.
 */
export class EditRun implements IdRange, Versions {
  readonly author: Author;
  readonly from: number;
  readonly to: number;
  readonly last: Step;
  readonly lastBurst: number;
  readonly isTransaction: boolean;
  readonly claim: UnseenClaim | undefined;
  /** The character that the run was asked for. A transaction is judged one part at a time. */
  readonly character: Id;
  /** The stretch that holds it. */
  readonly stretch: AttributedText;
  /** The step that touched that character, and the one after the run's steps on its stretch. */
  readonly firstStep: number;
  readonly nextStep: number;
  /** Why it needs a card even if nothing has landed in its place. */
  readonly ownReason: "undo" | "pasted" | "relabelled" | "remade" | "baseless" | undefined;
  readonly reach = new Reach(({ author, step }) => {
    const { logs, spans } = this.#replica.history;
    return spans.start(logs.of(author).spanOf(step)) === step;
  });
  readonly #replica: ReadonlyReplica;
  /** By a step's burst, its time unless the run's author had seen it. */
  readonly #times = new Map<number, number>();
  /** By a burst, the lowest of its steps that the run's author is known not to have had. */
  readonly #unseenFrom = new Map<number, number>();
  /** Those of the stretch that was last asked about. */
  #fragments: readonly Fragment[] = [];

  /**
   * The run that goes on from a step which typed or deleted.
   *
   * @param lastBurst it takes no notice of what later bursts typed
   */
  constructor(
    replica: ReadonlyReplica,
    annotations: ReviewAnnotations,
    author: Author,
    step: number,
    lastBurst = Infinity,
  ) {
    const transaction = replica.history.transactionOf(author, step);
    const edit = transaction ?? { author, from: step, to: step + 1 };
    this.#replica = replica;
    this.character = replica.history.characterOf(author, step) as Id;
    this.stretch = stretchOf(replica, this.character);
    const onStretch = rangesOn(this.stretch).find(
      (each) => each.author === author && each.from <= step && step < each.to,
    ) as IdRange;
    this.claim = annotations.claimOn(edit);
    this.firstStep = step;
    this.nextStep = Math.min(onStretch.to, transaction?.to ?? this.claim?.to ?? Infinity);
    this.author = author;
    this.from = edit.from;
    this.to = transaction?.to ?? this.nextStep;
    this.last = stepOf(replica, author, this.to - 1);
    this.lastBurst = Math.max(lastBurst, this.last.burst);
    this.isTransaction = transaction !== undefined;
    if (annotations.isRemade(edit)) this.ownReason = "remade";
    else if (annotations.isBaseless(edit)) this.ownReason = "baseless";
    else if (this.claim?.isAnywhere) this.ownReason = ANYWHERE[this.claim.reason];
  }

  readonly timeOf = (step: Step): number => {
    if (step.author === this.author) {
      if (step.step < this.from) return -Infinity;
      if (step.step >= this.to) return Infinity;
      return this.isTransaction ? 0 : step.step - this.from;
    }
    if (step.step < (this.#unseenFrom.get(step.burst) ?? Infinity)) {
      if (!had(this.#replica, this.last, step)) this.#unseenFrom.set(step.burst, step.step);
      else if (!this.isClaimed(step)) return -Infinity;
    }
    const time = this.#times.get(step.burst) ?? timeOfUnseen(this.#replica, this, this.last, step);
    this.#times.set(step.burst, time);
    return time;
  };

  /** Whether the run's author says that they had not noticed a step, though it may have arrived. */
  isClaimed({ author, step }: Pick<Step, "author" | "step">): boolean {
    if (this.claim?.base) return !this.#wasInBase(this.claim.base, author, step);
    return this.#claims(
      (range) => range.author === author && range.from <= step && step < range.to,
    );
  }

  isPast(step: Step): boolean {
    if (step.author === this.author) return step.step < this.from;
    if (this.claim?.base) return had(this.#replica, this.last, step) && !this.isClaimed(step);
    const isAtOrBefore = ({ author, from }: IdRange) => author === step.author && from <= step.step;
    return had(this.#replica, this.last, step) && !this.#claims(isAtOrBefore);
  }

  isFuture(step: Step): boolean {
    return step.author === this.author ? step.step >= this.to : had(this.#replica, step, this.last);
  }

  roleOf(stretch: AttributedText): Role {
    if (stretch.length > 0 && this.isPast(lastTypingOf(stretch))) return "steady";
    const fragments = this.#fragmentsOf(stretch);
    if (fragments.some(({ labels }) => labels.some(Number.isInteger))) return "edited";
    const { labels } = fragments[0] as Fragment;
    if (labels[0] === Infinity) return "absent";
    if (fragments.length > 1 || labels.some(Number.isFinite)) return "varying";
    return labels.every((time, index) => time < 0 === (index === 0)) ? "steady" : "absent";
  }

  /**
   * The stretches around `character`, to the ends of its sentences or until they hold the window of each of its edits.
   *
   * @param crowdCost lets it read on beyond crowded characters, which otherwise spend all the reach
   */
  read(reach: number, longer?: number, crowdCost = Infinity): Reading {
    const before = this.#readBeyond("previous", new Room(reach, longer), crowdCost);
    const after = this.#readBeyond("next", new Room(reach, longer), crowdCost);
    const stretches = before.stretches.concat(this.stretch, after.stretches);
    const needsContext = before.isCut && stretches.some(({ text }) => IN_ENDING.test(text));
    const context = needsContext ? this.#screenBefore(stretches[0] as AttributedText) : [];
    return { stretches: context.concat(stretches), isCut: before.isCut || after.isCut };
  }

  characterOf(step: number): Id {
    return this.#replica.history.characterOf(this.author, step) as Id;
  }

  /** The same, with each step labelled by its time. */
  weave({ stretches }: Pick<Reading, "stretches">): Weave {
    return new Weave(stretches, this.timeOf, !this.claim);
  }

  /** Beyond the run's own stretch, no character costs a later key less than it costs the first. */
  #readBeyond(way: Way, room: Room, crowdCost: number): Reading {
    let isInGap = true;
    room.pass(this.stretch.size);
    return readBeyond(this.#replica, this.character, way, this, (stretch, role) => {
      if (role === "steady") {
        room.left -= stretch.size;
        isInGap = false;
      } else if (role === "varying") {
        const fragments = this.#fragmentsOf(stretch);
        for (const fragment of way === "next" ? fragments : fragments.toReversed()) {
          if (room.mayShorten && isMet(fragment, 0)) room.shorten();
          const { all } = this.reach.costsOf(fragment, 0);
          room.left -= all === Infinity ? crowdCost : all;
          isInGap &&= !isOnScreen(fragment, 0);
        }
      } else {
        if (isInGap) room.renew();
        room.pass(stretch.size);
      }
      return room.left > 0;
    });
  }

  /** Enough of what the author had on screen before a stretch to tell where sentences end after it, however much else lies between. */
  #screenBefore({ typed }: AttributedText): AttributedText[] {
    const shownIn = (stretch: AttributedText) =>
      this.#fragmentsOf(stretch).filter((each) => isOnScreen(each, 0));
    const screen: Versions = {
      isPast: (step) => this.isPast(step),
      isFuture: (step) => !had(this.#replica, this.last, step),
      lastBurst: this.last.burst,
      roleOf: (stretch) => (shownIn(stretch).length > 0 ? "varying" : "absent"),
    };
    let text = "";
    return readBeyond(this.#replica, idOf(typed), "previous", screen, (stretch) => {
      text += textOf(shownIn(stretch));
      return text.length < CONTEXT && !SPACE.test(text);
    }).stretches;
  }

  #fragmentsOf(stretch: AttributedText): readonly Fragment[] {
    if (this.#fragments[0]?.stretch !== stretch)
      this.#fragments = this.weave({ stretches: [stretch] }).fragments;
    return this.#fragments;
  }

  #wasInBase({ saw, ownAcceptances }: SuggestionBase, author: Author, number: number): boolean {
    const replica = this.#replica;
    const own = saw.find((each) => each.author === author);
    if (ownAcceptances.has(author)) return true;
    if (own) return number <= own.number;
    const step = stepOf(replica, author, number);
    return saw.some((each) => {
      const last = Math.min(each.number, replica.history.count(each.author) - 1);
      return last >= 0 && had(replica, stepOf(replica, each.author, last), step);
    });
  }

  #claims(test: (range: IdRange) => boolean): boolean {
    return this.claim !== undefined && (this.claim.hasMore || this.claim.ranges.some(test));
  }
}

/** The time of a step that a run's author had not seen, or claims not to have. */
export function timeOfUnseen(
  replica: ReadonlyReplica,
  { from, to, isTransaction }: Pick<EditRun, "from" | "to" | "isTransaction">,
  last: Step,
  { author, step, burst }: Step,
): number {
  // A transaction is made on one screen, though only its last stamp may show all of that.
  const end = replica.history.transactionOf(author, step)?.to;
  const other = end ? stepOf(replica, author, end - 1) : { author, step, burst };
  if (isTransaction) return had(replica, other, last) ? Infinity : -0.5;
  const isUnseen = (key: number) => !had(replica, other, { ...last, step: key });
  if (isUnseen(from)) return -0.5;
  return isUnseen(to - 1) ? firstPassing(from, to, isUnseen) - from - 0.5 : Infinity;
}

/** The runs of those steps that are not `done`. The caller adds to `done` what it has dealt with. */
export function* runsIn(
  replica: ReadonlyReplica,
  annotations: ReviewAnnotations,
  { author, from, to }: IdRange,
  done: StepSet,
  lastBurst?: number,
): Generator<EditRun> {
  for (
    let step = done.firstAbsent(author, from);
    step < to;
    step = done.firstAbsent(author, step + 1)
  ) {
    if (replica.history.characterOf(author, step))
      yield new EditRun(replica, annotations, author, step, lastBurst);
  }
}

function lastTypingOf({ typed: { author, step, burst }, size }: AttributedText): Step {
  return { author, step: step + size - 1, burst };
}
