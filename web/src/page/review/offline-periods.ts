import type { Author, Deed, Step, Story, StoryVersion } from "../../laptop";

/** A shorter period, such as a failover to another node, is not reported. */
const MIN_PERIOD_MILLIS = 2_000;
/**
 * Even a short period is reported if one author added more steps than this during it, as a
 * returning reporter does.
 */
const MAX_UNREPORTED_STEPS = 200;
const MAX_PERIODS = 8;

/** The periods when this replica was not live, each as its version before and after catching up. */
export class OfflinePeriods {
  readonly #user: string;
  readonly #story: Story;
  #ended: { before: StoryVersion; after: StoryVersion }[] = [];
  #current: { before: StoryVersion; sinceMillis: number } | undefined;

  constructor(user: string, story: Story, onReturn: () => void) {
    this.#user = user;
    this.#story = story;
    let wasLive = story.live;
    // A replica stored on an earlier visit has been offline since. A blank one has missed nothing.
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

  isEarlier(step: Step): boolean {
    return step.author.user === this.#user || this.#ended.every(({ before }) => before.has(step));
  }

  #leave(sinceMillis: number): void {
    this.#current = { before: this.#story.version(), sinceMillis };
  }

  #return(): boolean {
    const period = this.#current;
    this.#current = undefined;
    if (!period) return false;
    const isMuch = ([author, count]: [Author, number]) =>
      count > MAX_UNREPORTED_STEPS &&
      !period.before.has({ author, step: count - MAX_UNREPORTED_STEPS });
    const isBrief = performance.now() - period.sinceMillis < MIN_PERIOD_MILLIS;
    if (isBrief && ![...this.#story.counts()].some(isMuch)) return false;
    const ended = { before: period.before, after: this.#story.version() };
    this.#ended = [...this.#ended, ended].slice(-MAX_PERIODS);
    return true;
  }
}
