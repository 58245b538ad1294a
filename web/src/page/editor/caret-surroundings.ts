import type { AttributedText, Caret, Id, Step, Story } from "../../laptop";

type Side = "behind" | "ahead";

/** Deleted text that the user takes to follow `place`, wherever the story's order has it. */
interface Belief {
  readonly gone: readonly AttributedText[];
  readonly side: Side;
  place: Caret;
}

/**
 * On which side of the caret the user believes some text to lie, if a colleague has deleted it and
 * the user has yet to notice. A delete key that is meant for it must not take its neighbour.
 *
 * The story's order tells only until the user's next edit. The caret then sticks to the visible
 * character before it, and new letters, the user's or a colleague's, go in front of the deleted
 * text. So what was beside the caret is remembered at each edit, until the user has seen it go.
 * `exact-deletes-model.test.ts` checks this against what a user can tell from the screen.
 */
export class CaretSurroundings {
  readonly #story: Story;
  readonly #isUnseen: (step: Step) => boolean;
  /** The character that the caret sticks to, as in `PinnedSelection`. */
  #pin: Caret = { left: undefined };
  #beliefs: Belief[] = [];
  /** Those that the edit under way pushes along in front of the caret. */
  #pushed: Belief[] = [];

  constructor(story: Story, isUnseen: (step: Step) => boolean) {
    this.#story = story;
    this.#isUnseen = isUnseen;
  }

  /** The user has put the caret down, on an unknown side of whatever has only just gone from there. */
  onPlaced(caret: number): void {
    this.#remember(caret, "behind", this.#withoutBelief(this.#stretches(caret, caret)));
    const sidesAt = (at: number): Side[] =>
      at === caret ? ["behind", "ahead"] : [at < caret ? "behind" : "ahead"];
    const seen = new Map<Belief["gone"], Set<number>>();
    this.#beliefs = this.#beliefs.flatMap((belief) => {
      const at = this.#positionOf(belief);
      const places = seen.get(belief.gone) ?? new Set();
      if (places.has(at)) return [];
      seen.set(belief.gone, places.add(at));
      return sidesAt(at).map((side) => ({ ...belief, side }));
    });
    this.#pin = this.#story.caretAt(caret);
  }

  /** Call this before the story gets an edit that starts at `from`, at or before the caret. */
  beforeEdit(from: number, caret: number): void {
    const { left } = this.#story.caretAt(caret);
    const isPinGone =
      left?.author !== this.#pin.left?.author || left?.number !== this.#pin.left?.number;
    // Otherwise nothing lies behind. So typing does not read what is hidden ahead, which may be much.
    const { behind, ahead } = isPinGone ? this.#sidesOf(caret) : { behind: [], ahead: [] };
    this.#remember(caret, "behind", behind);
    this.#remember(caret, "ahead", ahead);
    if (from < caret)
      this.#remember(from, "behind", this.#withoutBelief(this.#stretches(from, from)));
    this.#pushed = this.#beliefs.filter(
      (each) => each.side === "ahead" && this.#positionOf(each) === caret,
    );
  }

  onEdited(caret: number): void {
    this.#pin = this.#story.caretAt(caret);
    for (const each of this.#pushed.splice(0)) each.place = this.#pin;
  }

  /**
   * Whether a delete from the caret to `far` would have met text that the user had seen, and has not
   * seen go. What lay beyond `far`, or on the caret's other side, is not in its way.
   */
  isInTheWay(caret: number, far: number): boolean {
    const side = far < caret ? "behind" : "ahead";
    const [from, to] = [Math.min(caret, far), Math.max(caret, far)];
    const isMet = (at: number) => from <= at && at <= to && at !== far;
    const met = [
      ...this.#beliefs
        .filter((each) => each.side === side && isMet(this.#positionOf(each)))
        .flatMap(({ gone }) => gone),
      ...this.#sidesOf(caret)[side],
      ...this.#stretches(from, to).filter(({ at }) => at !== caret && isMet(at)),
    ];
    return met.some((gone) => this.#isJustGone(gone) && !this.#isUnseen(gone.typed));
  }

  /** What has just gone from the caret, and has no belief yet. One stretch may lie on both sides. */
  #sidesOf(caret: number): Record<Side, AttributedText[]> {
    const { left } = this.#pin;
    const all = this.#stretches(caret, caret);
    const pinned = all.findIndex(
      ({ typed, typedLast }) =>
        typed.author === left?.author && typed.step <= left.number && left.number <= typedLast.step,
    );
    const firstAfter = all[pinned]?.typedLast.step === left?.number ? pinned + 1 : pinned;
    // After a rebase the pin's character has another id.
    const isLost = left && pinned < 0;
    return {
      behind: this.#withoutBelief(isLost ? all : all.slice(0, pinned + 1)),
      ahead: this.#withoutBelief(isLost ? all : all.slice(firstAfter)),
    };
  }

  /** Of these stretches, those that have just gone, and are in no belief. */
  #withoutBelief(stretches: readonly AttributedText[]): AttributedText[] {
    const nameOf = ({ typed, typedLast }: AttributedText) =>
      `${typed.author.key} ${typed.step} ${typedLast.step}`;
    const believed = new Set(this.#beliefs.flatMap(({ gone }) => gone.map(nameOf)));
    return stretches.filter((each) => this.#isJustGone(each) && !believed.has(nameOf(each)));
  }

  #remember(position: number, side: Side, gone: readonly AttributedText[]): void {
    this.#beliefs = this.#beliefs.filter(({ gone }) => gone.some((each) => this.#isJustGone(each)));
    // New letters would go in front of a place whose own character has since been deleted.
    for (const each of this.#beliefs) each.place = this.#story.caretAt(this.#positionOf(each));
    if (gone.length > 0) this.#beliefs.push({ gone, side, place: this.#story.caretAt(position) });
  }

  /** Without old tombstones, unless the caret may stick to one of them. */
  #stretches(from: number, to: number): readonly AttributedText[] {
    const { left } = this.#pin;
    const isPinGone = left !== undefined && this.#isDeleted(left);
    const mayBePin = ({ author, step }: Step) =>
      isPinGone && author === left.author && step >= left.number;
    return this.#story.stretches(from, to, (step) => !this.#isUnseen(step) && !mayBePin(step));
  }

  #isDeleted(character: Id): boolean {
    const { left } = this.#story.caretAt(this.#story.positionOf({ left: character }) ?? 0);
    return left?.author !== character.author || left.number !== character.number;
  }

  #positionOf({ place }: Belief): number {
    return this.#story.positionOf(place) ?? 0;
  }

  #isJustGone({ length, deleted }: AttributedText): boolean {
    return length === 0 && deleted.every(this.#isUnseen);
  }
}
