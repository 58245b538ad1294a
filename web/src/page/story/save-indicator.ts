import type { Laptop, Story } from "../../laptop";
import { element, say } from "../element";
import { isEmbargoUnentered } from "./embargo-field";
import { type SaveState, saveState } from "./save-state";

/** "Saving" stays this long, or it would flicker at every key. "Saved" is never shown early. */
const SETTLE_MILLIS = 350;
const OVERDUE_MILLIS = 3_000;
/** A catch-up shorter than this gets no progress bar. */
const PROGRESS_DELAY_MILLIS = 400;
/** A page that has just opened gets this long to connect before it says "Offline". */
const FIRST_CONNECT_MILLIS = 1_500;

/** Shows the save state and a catch-up's progress, and tells a screen reader when it matters. */
export class SaveIndicator {
  readonly #words = element("p", { class: "save-state" });
  readonly #spoken = element("p", { class: "unseen", role: "status" });
  readonly #bar = element("progress", { "aria-label": "Catching up", max: "1", hidden: "" });
  readonly elements = [this.#words, this.#spoken, this.#bar];
  readonly #laptop: Laptop;
  readonly #story: Story;
  readonly #startedAt = performance.now();
  #unsaved = 0;
  #unsavedAt = Number.NEGATIVE_INFINITY;
  #acknowledgedAt = this.#startedAt;
  #caughtUpAt = this.#startedAt;
  #spokenKind: SaveState["kind"] = "saved";

  constructor(laptop: Laptop, story: Story) {
    this.#laptop = laptop;
    this.#story = story;
    laptop.onStatus(() => this.refresh());
    story.onStatus(() => this.refresh());
    setInterval(() => this.#tick(), 100);
    this.refresh();
  }

  refresh(): void {
    const now = performance.now();
    const { unsaved, progress } = this.#story;
    if (this.#unsaved === 0 || unsaved < this.#unsaved) this.#acknowledgedAt = now;
    if (unsaved > 0) this.#unsavedAt = now;
    this.#unsaved = unsaved;
    this.#show(this.#state(now));

    if (progress === undefined) this.#caughtUpAt = now;
    this.#bar.toggleAttribute("hidden", now - this.#caughtUpAt < PROGRESS_DELAY_MILLIS);
  }

  /** The bar moves only here, since painting it after each chunk would slow the download. */
  #tick(): void {
    const { progress } = this.#story;
    if (progress !== undefined) this.#bar.value = progress;
    this.refresh();
  }

  #state(now: number): SaveState {
    const { node, rejection, storageFailure } = this.#laptop;
    const state = saveState({
      unsaved: this.#story.unsaved,
      unstored: this.#story.unstored,
      allAcknowledged: this.#story.isAcknowledged,
      connected: node !== undefined || now - this.#startedAt < FIRST_CONNECT_MILLIS,
      signedOut: rejection !== undefined,
      isDenied: this.#story.denial !== undefined,
      storageFailed: storageFailure !== undefined,
      isUnread: this.#story.isUnread,
      hasSpareKeys: this.#laptop.spareKeys.some(({ story }) => story === this.#story.id),
      live: this.#story.live && !this.#story.isBehind,
      isBlank: this.#story.isBlank,
      isEmbargoUnentered: isEmbargoUnentered(this.#story),
      refusal: this.#story.refusal,
      overdue: now - this.#acknowledgedAt > OVERDUE_MILLIS,
    });
    const settling = state.kind === "saved" && now - this.#unsavedAt < SETTLE_MILLIS;
    return settling ? { kind: "busy", words: "Saving" } : state;
  }

  #show({ kind, words }: SaveState): void {
    if (this.#words.textContent !== words) {
      this.#words.textContent = words;
      this.#words.dataset.kind = kind;
      this.#words.title = words;
    }
    if (kind !== "busy" && kind !== this.#spokenKind) {
      this.#spokenKind = kind;
      say(this.#spoken, words);
    }
  }
}
