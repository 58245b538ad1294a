import { type AttributedText, firstWhere, type Id, type Step } from "../../laptop";
import { type Range, sentencesOf } from "./sentences";

/** Neighbouring characters of one stretch, whose steps have the same labels. */
export interface Fragment extends Range {
  readonly stretch: AttributedText;
  /** Which of the stretch's characters it begins with. */
  readonly index: number;
  readonly size: number;
  readonly text: string;
  /** The label of the step that typed it, and then those of the steps that deleted it. */
  readonly labels: readonly number[];
}

/**
 * A passage with its deleted characters in their places, from which any version of it can be read.
 * Its offsets count the UTF-16 units of all of them, so they mean the same in every version.
 */
export class Weave {
  readonly fragments: Fragment[] = [];
  #length = 0;

  /**
   * @param labelOf gives two steps the same number if every version has both or neither
   * @param isInOrder whether an author's steps that lie between two with one label have it too
   */
  constructor(
    stretches: readonly AttributedText[],
    labelOf: (step: Step) => number,
    isInOrder = true,
  ) {
    for (const stretch of stretches) {
      const { size, text } = stretch;
      const labelsAt = (index: number) => stretch.stepsOn(index).map(labelOf);
      let labels = labelsAt(0);
      if (size === 1 || (isInOrder && areEqual(labels, labelsAt(size - 1)))) {
        this.#add(stretch, 0, size, text, labels);
        continue;
      }
      const characters = [...text];
      for (let start = 0, end = 1; end <= size; end++) {
        const next = end < size ? labelsAt(end) : [];
        if (areEqual(labels, next)) continue;
        this.#add(stretch, start, end - start, characters.slice(start, end).join(""), labels);
        [start, labels] = [end, next];
      }
    }
  }

  /**
   * The sentences in a range of the version that has the fragments which `shows` passes.
   *
   * @param context where the text begins that may bear on them
   */
  sentences(
    shows: (fragment: Fragment) => boolean,
    range: Range = { from: 0, to: this.#length },
    context = range.from,
  ): Range[] {
    const before = context < range.from ? this.#cutTo({ from: context, to: range.from }) : [];
    const prefix = textOf(before.filter(shows));
    const shown = this.#cutTo(range).filter(shows);
    let index = 0;
    let start = prefix.length;
    const offsetOf = (position: number) => {
      while (start + (shown[index] as Fragment).text.length <= position)
        start += (shown[index++] as Fragment).text.length;
      return (shown[index] as Fragment).from + position - start;
    };
    return sentencesOf(prefix + textOf(shown), prefix.length).map(({ from, to }) => ({
      from: offsetOf(from),
      to: offsetOf(to - 1) + 1,
    }));
  }

  /** The fragments in a range, cut to it. */
  within(range: Range): Fragment[] {
    return this.#cutTo(range);
  }

  #cutTo({ from, to }: Range): Fragment[] {
    const all = this.fragments;
    return all
      .slice(
        firstWhere(all, (each) => each.to > from),
        firstWhere(all, (each) => each.from >= to),
      )
      .map((each) => {
        if (from <= each.from && each.to <= to) return each;
        const [start, end] = [Math.max(from, each.from), Math.min(to, each.to)];
        const text = each.text.slice(start - each.from, end - each.from);
        const index = each.index + [...each.text.slice(0, start - each.from)].length;
        return { ...each, from: start, to: end, index, size: [...text].length, text };
      });
  }

  /** The character that holds the unit at `offset`. */
  characterAt(offset: number): Id {
    const all = this.fragments;
    const fragment = all[firstWhere(all, ({ to }) => to > offset)] as Fragment;
    const { author, number } = firstOf(fragment);
    const upToIt = fragment.text.slice(0, offset + 1 - fragment.from);
    return { author, number: number + [...upToIt].length - 1 };
  }

  /** Where a character is, if it is here. */
  offsetsOf({ author, number }: Id): Range | undefined {
    for (const fragment of this.fragments) {
      const index = number - firstOf(fragment).number;
      if (fragment.stretch.typed.author !== author || index < 0 || index >= fragment.size) continue;
      const endOf = (count: number) =>
        fragment.from + [...fragment.text].slice(0, count).join("").length;
      return { from: endOf(index), to: endOf(index + 1) };
    }
    return undefined;
  }

  #add(stretch: AttributedText, index: number, size: number, text: string, labels: number[]): void {
    const from = this.#length;
    this.#length += text.length;
    this.fragments.push({ from, to: this.#length, stretch, index, size, text, labels });
  }
}

/** Whether a fragment is in the version that has the steps whose labels pass. */
export function stands({ labels }: Fragment, has: (label: number) => boolean): boolean {
  return labels.every((label, index) => has(label) === (index === 0));
}

export function firstOf({ stretch: { typed }, index }: Fragment): Id {
  return { author: typed.author, number: typed.step + index };
}

export function textOf(fragments: readonly Fragment[]): string {
  let text = "";
  for (const fragment of fragments) text += fragment.text;
  return text;
}

export function overlap(a: Range, b: Range): boolean {
  return a.from < b.to && b.from < a.to;
}

/** The sentences that a change made or did away with, given all of them before it and after it. */
export function changedSentences(before: Range[], after: Range[], change: Range): Range[] {
  const onlyIn = (these: Range[], those: Range[]) => {
    const ends = new Map(those.map(({ from, to }) => [from, to]));
    return these.filter((each) => overlap(each, change) || ends.get(each.from) !== each.to);
  };
  return onlyIn(after, before).concat(onlyIn(before, after));
}

/** The least range that holds them all. */
export function hull(ranges: readonly Range[]): Range {
  let [from, to] = [Infinity, -Infinity];
  for (const range of ranges) [from, to] = [Math.min(from, range.from), Math.max(to, range.to)];
  return { from, to };
}

function areEqual(a: readonly number[], b: readonly number[]): boolean {
  return a.every((label, index) => label === b[index]);
}
