import { Listeners } from "../laptop/listeners";
import type { Story } from "../laptop/story";
import type { Section, SectionChange } from "../text";

interface Subscription {
  section: Section;
  /** Whether it has yet to hear of changes that its text already has. */
  isBehind: boolean;
}

/** The one copy behind every `open` of a story. It stays open until all of those are closed. */
export class SharedStory {
  /** The outermost `transact` that is running, through any `open`, with what one within it has thrown. */
  transaction: { failure?: { cause: unknown } } | undefined;
  readonly #story: Story;
  readonly #subscriptions = new Set<Subscription>();
  readonly #listeners = new Listeners<readonly SectionChange[]>();
  #stopListening: (() => void) | undefined;
  #openings = 0;

  constructor(story: Story) {
    this.#story = story;
  }

  retain(): void {
    this.#openings++;
  }

  release(): void {
    // A copy that another tab has replaced is of no use, and must not be given to the next `open`.
    if (--this.#openings === 0 || this.#story.isSetAside) this.#story.close();
  }

  /** Whether an edit to this text would shift the positions that some listener is about to get. */
  hasListenerBehind(section: Section): boolean {
    return [...this.#subscriptions].some((each) => each.isBehind && each.section === section);
  }

  onChange(section: Section, listener: (changes: readonly SectionChange[]) => void): () => void {
    const subscription = { section, isBehind: false };
    this.#subscriptions.add(subscription);
    // Only while somebody listens, since a story loads faster with no listener.
    this.#stopListening ??= this.#story.onChangeInAnySection((all) => this.#tell(all));
    const stop = this.#listeners.add((all) => {
      if (!subscription.isBehind) return;
      subscription.isBehind = false;
      listener(all.filter((change) => change.section === section));
    });
    return () => {
      stop();
      subscription.isBehind = false;
      if (!this.#subscriptions.delete(subscription) || this.#subscriptions.size > 0) return;
      this.#stopListening?.();
      this.#stopListening = undefined;
    };
  }

  #tell(all: readonly SectionChange[]): void {
    for (const each of this.#subscriptions)
      each.isBehind = all.some(({ section }) => section === each.section);
    this.#listeners.tell(all);
  }
}
