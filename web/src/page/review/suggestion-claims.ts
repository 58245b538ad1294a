import { type Annotation, type Author, type CommentEvent, type Id, spellId } from "../../laptop";

/** What the writer of an accepted suggestion had seen. The acceptance is judged as if they had typed it then. */
export interface SuggestionBase {
  readonly user: string;
  /** They had these steps, and all that those had seen. */
  readonly saw: readonly Id[];
  /** The acceptances of the same user's suggestions, which that user had on screen as if they were made. */
  readonly ownAcceptances: ReadonlySet<Author>;
}

/** Finds, among a story's annotations in any order, the wording that each acceptance made. */
export class SuggestionClaims {
  readonly #bases = new Map<string, SuggestionBase>();
  readonly #acceptancesFor = new Map<string, Set<Author>>();
  readonly #accepted = new Map<Author, { wording: string; steps: number }>();
  /** Suggestions of release 0.2, which do not say what their writers had seen. */
  readonly #baseless = new Set<string>();
  readonly #early = new Map<string, Author[]>();

  /** Says whether it is a suggestion whose acceptance came first, and must be judged again. */
  take(annotation: Annotation, event: CommentEvent | undefined): boolean {
    const { author, number } = annotation;
    if (event?.kind === "accept" && !this.#accepted.has(author)) {
      const wording = spellId(event.wording ?? event.thread);
      const base = this.#bases.get(wording);
      this.#accepted.set(author, { wording, steps: number });
      if (base) this.#acceptancesFor.get(base.user)?.add(author);
      else this.#early.set(wording, [...(this.#early.get(wording) ?? []), author]);
    }
    if (event?.kind !== "wording" && !(event?.kind === "start" && event.replaces)) return false;
    const saw = event.kind === "wording" ? event.saw : event.replaces?.saw;
    const [{ user }, key] = [author, spellId(annotation)];
    if (!saw) {
      this.#baseless.add(key);
      return this.#early.delete(key);
    }
    const ownAcceptances = this.#acceptancesFor.get(user) ?? new Set();
    this.#acceptancesFor.set(user, ownAcceptances);
    this.#bases.set(key, { user, saw, ownAcceptances });
    for (const accepter of this.#early.get(key) ?? []) ownAcceptances.add(accepter);
    return this.#early.delete(key);
  }

  /** Whether this step made the change of a suggestion that has no base. */
  isBaseless(author: Author, step: number): boolean {
    const accepted = this.#accepted.get(author);
    return !!accepted && step < accepted.steps && this.#baseless.has(accepted.wording);
  }

  /** If this author accepted a suggestion: its base, and how many steps that took. */
  of(author: Author): { base: SuggestionBase; steps: number } | undefined {
    const accepted = this.#accepted.get(author);
    const base = accepted && this.#bases.get(accepted.wording);
    return base && { base, steps: accepted.steps };
  }
}
