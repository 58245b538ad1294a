import type { Author, Deed, Story, StoryVersion } from "../../laptop";

/** A move to another node is over sooner than this, and is not worth a word. */
const MIN_ABSENCE_MILLIS = 2_000;
/** Unless somebody did more meanwhile than they could have typed, as a returning reporter does. */
const MAX_STEPS_UNTOLD = 200;
const MAX_ABSENCES = 8;

/** The times when this copy was not live, each as its version before and after catching up. */
export class OfflinePeriods {
  readonly #user: string;
  readonly #story: Story;
  #ended: { before: StoryVersion; after: StoryVersion }[] = [];
  #current: { before: StoryVersion; sinceMillis: number } | undefined;

  constructor(user: string, story: Story, onReturn: () => void) {
    this.#user = user;
    this.#story = story;
    let wasLive = story.live;
    // A copy from an earlier visit has been away since then. With no copy, nothing was missed.
    if (!wasLive && !story.isBlank) this.#leave(Number.NEGATIVE_INFINITY);
    story.onStatus(() => {
      if (story.live === wasLive) return;
      wasLive = story.live;
      if (!wasLive) this.#leave(performance.now());
      else if (this.#return()) onReturn();
    });
  }

  get isEmpty(): boolean {
    return this.#ended.length === 0;
  }

  forget(): void {
    this.#ended = [];
  }

  /** Whether somebody else did this while the user was away. */
  missed(deed: Deed): boolean {
    return (
      deed.author.user !== this.#user &&
      this.#ended.some(({ before, after }) => !before.has(deed) && after.has(deed))
    );
  }

  #leave(sinceMillis: number): void {
    this.#current = { before: this.#story.version(), sinceMillis };
  }

  #return(): boolean {
    const absence = this.#current;
    this.#current = undefined;
    if (!absence) return false;
    const isMuch = ([author, count]: [Author, number]) =>
      count > MAX_STEPS_UNTOLD && !absence.before.has({ author, step: count - MAX_STEPS_UNTOLD });
    const isBrief = performance.now() - absence.sinceMillis < MIN_ABSENCE_MILLIS;
    if (isBrief && ![...this.#story.counts()].some(isMuch)) return false;
    const ended = { before: absence.before, after: this.#story.version() };
    this.#ended = [...this.#ended, ended].slice(-MAX_ABSENCES);
    return true;
  }
}
