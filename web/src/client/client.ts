import type { Laptop } from "../laptop";
import { Listeners } from "../laptop/listeners";
import { Story } from "../laptop/story";
import type * as api from "./api";

/** The npm package's view of a laptop, with promises for what the editor shows as a status. */
export class Client implements api.Laptop {
  readonly #laptop: Laptop;
  readonly #stopListeners = new Listeners();
  #isStopped = false;

  constructor(laptop: Laptop) {
    this.#laptop = laptop;
  }

  get user(): string {
    return this.#laptop.user;
  }

  get node(): string | undefined {
    return this.#laptop.node;
  }

  get rejection(): string | undefined {
    return this.#laptop.rejection;
  }

  open(id: string): Promise<api.Story> {
    return this.#laptop.open(id);
  }

  upToDate(story: api.Story): Promise<void> {
    return this.#until(story, () => story.live);
  }

  saved(story: api.Story): Promise<void> {
    return this.#until(story, () => story.unsaved === 0);
  }

  renew(token: string): void {
    this.#laptop.renew(token);
  }

  onStatus(listener: () => void): () => void {
    return this.#laptop.onStatus(listener);
  }

  stop(): Promise<void> {
    this.#isStopped = true;
    this.#stopListeners.tell();
    return this.#laptop.stop();
  }

  #until(story: api.Story, isSo: () => boolean): Promise<void> {
    return new Promise((resolve, reject) => {
      if (!(story instanceof Story)) throw new RangeError("the story is not from `open`");
      const check = () => {
        const obstacle = this.#obstacleTo(story);
        if (isSo()) resolve();
        else if (obstacle !== undefined) reject(new Error(obstacle));
        else return;
        for (const stop of stops) stop();
      };
      const stops = [story.onStatus(check), this.onStatus(check), this.#stopListeners.add(check)];
      check();
    });
  }

  #obstacleTo({ archived, refusal }: Story): string | undefined {
    if (this.#isStopped) return "the laptop has stopped";
    if (archived) return `the story is archived, and carries on as ${archived.successor}`;
    return this.rejection ?? (refusal?.retryable === false ? refusal.reason : undefined);
  }
}
