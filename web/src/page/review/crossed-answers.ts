import { type CommentEvent, type Id, type IdRange, spellId } from "../../laptop";
import { groupBy } from "./steps";

/** One wording of a suggestion was both accepted and rejected. The story has its words. */
export interface CrossedAnswer {
  readonly thread: Id;
  readonly wording: string;
  readonly acceptance: IdRange;
  readonly rejections: readonly IdRange[];
}

interface Answers {
  readonly thread: Id;
  acceptance?: IdRange;
  readonly rejections: { readonly step: IdRange; readonly seen: number }[];
}

/**
 * Finds, among a story's annotations in any order, the rejections that an acceptance has overridden.
 * Annotations do not say what their writers had seen, so only Reopen shows that a rejection was known.
 */
export class CrossedAnswers {
  readonly #byWording = new Map<string, Answers>();
  readonly #contested = new Set<string>();
  /** For each thread, how many replies each person who pressed Reopen had seen. */
  readonly #reopened = new Map<string, Set<number>>();

  take({ author, number }: Id, event: CommentEvent | undefined): void {
    if (event?.kind === "reply" && event.text === "") {
      const key = spellId(event.thread);
      this.#reopened.set(key, (this.#reopened.get(key) ?? new Set<number>()).add(event.seen));
    }
    if (event?.kind !== "accept" && event?.kind !== "resolve") return;
    const key = spellId(event.wording ?? event.thread);
    const answers = this.#byWording.get(key) ?? { thread: event.thread, rejections: [] };
    const step = { author, from: number, to: number + 1 };
    this.#byWording.set(key, answers);
    if (event.kind === "accept") answers.acceptance ??= step;
    else if (author.user !== event.thread.author.user)
      answers.rejections.push({ step, seen: event.seen });
    if (answers.acceptance && answers.rejections.length > 0) this.#contested.add(key);
  }

  get all(): CrossedAnswer[] {
    return [...this.#contested].sort().flatMap((wording) => {
      const { thread, acceptance, rejections } = this.#byWording.get(wording) as Answers;
      const reopened = this.#reopened.get(spellId(thread));
      // A thread shows one of two rejections that were made at once, so Reopen answers only one.
      const standing = [...groupBy(rejections, ({ seen }) => seen)].flatMap(([seen, same]) =>
        reopened?.has(seen) && new Set(same.map(({ step }) => step.author.user)).size === 1
          ? []
          : same,
      );
      return acceptance && standing.length > 0
        ? { thread, wording, acceptance, rejections: standing.map(({ step }) => step) }
        : [];
    });
  }
}
