/** Work that may be paused wherever it yields. The story may change during a pause. */
export type Work = Generator<void, void>;

/** A crowd's round runs to its end, since many short rounds would cost more than one long one. */
const MAX_LEFT_BEHIND = 4;

/**
 * Shares a round of the review among the users whose edits it is for, so that one's flood does not hold
 * up the others' cards. What is past a user's share waits, in its order, and may outlast the round.
 */
export class FairTurns {
  readonly #share: number;
  readonly #taken = new Map<string, number>();
  readonly #waiting = new Map<string, { jobs: (() => Work)[]; all: Work }>();

  /** @param share in steps, of which the dearest take about 3 ms */
  constructor(share = 512) {
    this.#share = share;
  }

  get isIdle(): boolean {
    return this.#waiting.size === 0;
  }

  mustWait(user: string): boolean {
    return this.#waiting.has(user);
  }

  /** Does as much of a job as the user's share allows. */
  *take(user: string, job: () => Work): Work {
    if (this.mustWait(user)) return this.#putOff(user, job);
    const work = job();
    while (!work.next().done) {
      yield;
      const taken = (this.#taken.get(user) ?? 0) + 1;
      this.#taken.set(user, taken);
      if (taken >= this.#share) return this.#putOff(user, () => work);
    }
  }

  /** Gives those who wait a step each, for one more share, and then until only a few are left. */
  *endRound(): Work {
    this.#taken.clear();
    for (let turn = 0; this.#waiting.size > (turn < this.#share ? 0 : MAX_LEFT_BEHIND); turn++) {
      for (const [user, { all }] of this.#waiting) {
        if (all.next().done) this.#waiting.delete(user);
        yield;
      }
    }
  }

  #putOff(user: string, job: () => Work): void {
    const jobs = this.#waiting.get(user)?.jobs ?? [];
    if (jobs.push(job) === 1) this.#waiting.set(user, { jobs, all: inOrder(jobs) });
  }
}

function* inOrder(jobs: readonly (() => Work)[]): Work {
  for (const job of jobs) yield* job();
}
