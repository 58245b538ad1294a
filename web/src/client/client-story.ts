import { isSection, type Story } from "../laptop/story";
import type * as api from "./api";

export const REPLACED =
  "another tab has replaced this laptop's copy of the story; close the story and open it again";

/**
 * The npm package's view of a story. Once another tab has replaced the stored copy, this one is
 * neither stored nor sent. The editor's page then reloads, and a program gets an error.
 */
export class ClientStory implements api.Story {
  readonly #onClosed: () => void;

  constructor(
    readonly story: Story,
    onClosed: () => void,
  ) {
    this.#onClosed = onClosed;
  }

  get id(): string {
    return this.story.id;
  }

  get length(): number {
    return this.story.length;
  }

  get live(): boolean {
    return this.story.live;
  }

  get unsaved(): number {
    return this.story.unsaved;
  }

  text(): string {
    return this.story.text();
  }

  insert(at: number, text: string): void {
    this.#editable.insert(at, text);
  }

  delete(from: number, to: number): void {
    this.#editable.delete(from, to);
  }

  transact(make: () => void): void {
    this.#editable.transact(make);
  }

  section(name: "headline" | "note"): api.Story {
    return new ClientStory(this.story.section(name), this.#onClosed);
  }

  field(name: api.Field): string {
    return this.story.field(name);
  }

  setField(name: api.Field, value: string): void {
    if (isSection(name)) throw new RangeError(`the ${name} is no field: edit it as a section`);
    this.#editable.setField(name, value);
  }

  onChange(listener: (changes: readonly api.Change[]) => void): () => void {
    // The copy outlives this view while it has unsaved edits, and a later `open` shares it.
    return this.story.onChange((changes) => {
      if (!this.story.isClosed) listener(changes);
    });
  }

  onStatus(listener: () => void): () => void {
    return this.story.onStatus(listener);
  }

  close(): void {
    this.story.close();
    this.#onClosed();
  }

  get #editable(): Story {
    if (this.story.isSetAside) throw new Error(REPLACED);
    return this.story;
  }
}
