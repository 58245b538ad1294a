import type { Laptop } from "../laptop";
import { Listeners } from "../laptop/listeners";
import type { Story } from "../laptop/story";
import { DENIED } from "../laptop/subscription";
import type * as api from "./api";
import { ClientStory, REPLACED } from "./client-story";
import { Opening } from "./opening";
import { SharedStory } from "./shared-story";

/** The npm package's view of a laptop, with promises for what the editor shows as a status. */
export class Client implements api.Laptop {
  readonly #laptop: Laptop;
  /** They hear that the laptop has stopped, or that a story was closed. */
  readonly #endListeners = new Listeners();
  readonly #shared = new WeakMap<Story, SharedStory>();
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

  async open(id: string): Promise<api.Story> {
    const isUpToDate = this.#laptop.whenUpToDate(id);
    const story = await this.#laptop.open(id);
    // Its last opener may have closed it while this one waited.
    if (story.isClosed) return this.open(id);
    const shared = this.#shared.get(story) ?? new SharedStory(story);
    this.#shared.set(story, shared);
    const isEditor = () => this.#laptop.isEditor;
    const opening = new Opening(shared, isUpToDate, isEditor, () => this.#endListeners.tell());
    return new ClientStory(story, opening);
  }

  upToDate(story: api.Story): Promise<void> {
    return this.#until(
      story,
      (view) => view.isUpToDate,
      ({ isClosed }) => (isClosed ? "the story is closed" : undefined),
    );
  }

  saved(story: api.Story): Promise<void> {
    // `unsaved` waits for this laptop's storage as well as for the servers.
    const isStorageFailing = () => this.#laptop.storageFailure !== undefined;
    return this.#until(
      story,
      ({ story: it }) => it.unsaved === 0 || (isStorageFailing() && it.isAcknowledged),
    );
  }

  renew(token: string): void {
    this.#laptop.renew(token);
  }

  onStatus(listener: () => void): () => void {
    return this.#laptop.onStatus(listener);
  }

  stop(): Promise<void> {
    this.#isStopped = true;
    this.#endListeners.tell();
    return this.#laptop.stop();
  }

  #until(
    view: api.Story,
    isSo: (view: ClientStory) => boolean,
    ownObstacleTo?: (view: ClientStory) => string | undefined,
  ): Promise<void> {
    return new Promise((resolve, reject) => {
      if (!(view instanceof ClientStory)) throw new RangeError("the story is not from `open`");
      const { story } = view;
      const check = () => {
        const obstacle = this.#obstacleTo(story) ?? ownObstacleTo?.(view);
        if (isSo(view)) resolve();
        else if (obstacle !== undefined) reject(new Error(obstacle));
        else return;
        for (const stop of stops) stop();
      };
      const stops = [story.onStatus(check), this.onStatus(check), this.#endListeners.add(check)];
      check();
    });
  }

  #obstacleTo({ archived, denial, refusal, isSetAside }: Story): string | undefined {
    if (this.#isStopped) return "the laptop has stopped";
    if (isSetAside) return denial ? DENIED : REPLACED;
    if (archived) return `the story is archived, and carries on as ${archived.successor}`;
    return this.rejection ?? (refusal?.retryable === false ? refusal.reason : undefined);
  }
}
