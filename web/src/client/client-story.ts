import { isShortened } from "../laptop/embargo";
import { EMBARGO_TIME_RULE, timeIn } from "../laptop/embargo-time";
import { LANGUAGE_RULE, mayBeLanguage } from "../laptop/language";
import { isSection, type Story } from "../laptop/story";
import type { StoryState } from "../laptop/story-state";
import { DENIED } from "../laptop/subscription";
import { htmlOf, ON } from "../text";
import type * as api from "./api";
import type { Opening } from "./opening";

export const REPLACED =
  "another tab has replaced this laptop's copy of the story; close the story and open it again";
const LISTENER_BEHIND =
  "another listener has yet to hear of the last changes, and this edit would shift their positions; edit after the listeners have returned";
const NODE_FIELDS = ["put", "embargo-note"];
const MAX_SECTION_LENGTH = 4_000;
const LINE_BREAK = /[\n-\r\x85\u2028\u2029]/;
const ASYNCHRONOUS =
  "transact cannot wait for a promise: await first, and then make all the changes";
const INNER_FAILED = "a transact within this one threw, so nothing of either is kept";

/**
 * The npm package's view of a story. Once another tab has replaced the stored copy, this one is
 * neither stored nor sent. The editor's page then reloads, and a program gets an error.
 */
export class ClientStory implements api.Story {
  readonly #opening: Opening;

  constructor(
    readonly story: Story,
    opening: Opening,
  ) {
    this.#opening = opening;
  }

  get id(): string {
    return this.story.id;
  }

  get length(): number {
    return this.story.length;
  }

  get live(): boolean {
    return !this.isClosed && this.story.live;
  }

  get isUpToDate(): boolean {
    return this.live && this.#opening.isUpToDate();
  }

  get isClosed(): boolean {
    return this.#opening.isClosed;
  }

  get unsaved(): number {
    return this.story.unsaved;
  }

  text(): string {
    return this.story.text();
  }

  insert(at: number, text: string): void {
    checkTypes([at], [text]);
    checkFits(this.story, text);
    this.#editableText.insert(at, text);
  }

  delete(from: number, to: number): void {
    checkTypes([from, to], []);
    this.#editableText.delete(from, to);
  }

  transact(make: () => void): void {
    if (make.constructor.name === "AsyncFunction") throw new RangeError(ASYNCHRONOUS);
    const opening = this.#opening;
    const { shared } = opening;
    const outer = shared.transaction;
    const transaction = outer ?? {};
    let isUnfinished = false;
    const makeWhole = () => {
      const result: unknown = make();
      if (typeof Object(result).then === "function") {
        // It was async in disguise. What it has done is taken out, and closing stops the rest.
        isUnfinished = true;
        Promise.resolve(result).catch(() => {});
        throw new RangeError(`${ASYNCHRONOUS}; the story is now closed`);
      }
      if (transaction.failure) throw new Error(INNER_FAILED, transaction.failure);
    };
    shared.transaction = transaction;
    try {
      this.#editable.transact(() => {
        try {
          makeWhole();
        } catch (cause) {
          transaction.failure ??= { cause };
          this.story.refuseTransaction();
          throw cause;
        }
      });
    } finally {
      shared.transaction = outer;
      if (isUnfinished) opening.close();
    }
  }

  section(name: "headline" | "note"): api.Story {
    if (!isSection(name)) throw new RangeError("a section is the headline or the note");
    return new ClientStory(this.story.section(name), this.#opening);
  }

  format(from: number, to: number, style: api.Style, value: string | null = ON): void {
    checkTypes([from, to], [style, value ?? ""]);
    const story = this.#editable;
    if (story.sectionName !== "body") throw new RangeError("only the body can be formatted");
    story.format({ from, to, style, value: value ?? undefined });
  }

  html(): string {
    return htmlOf(this.story.formatted());
  }

  field(name: api.Field): string {
    return name === "state" ? this.story.state : this.story.field(name);
  }

  setField(name: api.Field, value: string): void {
    checkTypes([], [name, value]);
    if (isSection(name)) throw new RangeError(`the ${name} is no field: edit it as a section`);
    if (NODE_FIELDS.includes(name))
      throw new RangeError(`only nodes set the fields ${NODE_FIELDS.join(" and ")}`);
    if (name === "language" && !mayBeLanguage(value)) throw new RangeError(LANGUAGE_RULE);
    const story = this.#editable;
    const old = this.field(name);
    if (name === "embargo") this.#checkEmbargo(old, value);
    if (name === "state") this.#checkState(old, value);
    if (name === "state") story.setState(value as StoryState);
    else story.setField(name, value);
  }

  #checkEmbargo(old: string, value: string): void {
    if (value !== "" && !timeIn(value)) throw new RangeError(EMBARGO_TIME_RULE);
    if (!this.#opening.isEditor() && isShortened(old, value))
      throw new RangeError("only an editor may shorten or clear an embargo");
  }

  #checkState(old: string, value: string): void {
    if (!["draft", "ready", "spiked"].includes(value))
      throw new RangeError("the state is draft, ready or spiked");
    if (old !== "spiked" && value !== "spiked") return;
    if (!this.#opening.isEditor())
      throw new RangeError("only an editor may spike a story, or bring it back");
    if (this.#opening.shared.transaction)
      throw new RangeError("a story cannot be spiked or brought back within transact");
  }

  onChange(listener: (changes: readonly api.Change[]) => void): () => void {
    return this.#opening.own(this.#opening.shared.onChange(this.story.sectionName, listener));
  }

  onStatus(listener: () => void): () => void {
    return this.#opening.own(this.story.onStatus(() => listener()));
  }

  close(): void {
    this.#opening.close();
  }

  get #editableText(): Story {
    if (this.#opening.shared.hasListenerBehind(this.story.sectionName))
      throw new Error(LISTENER_BEHIND);
    return this.#editable;
  }

  get #editable(): Story {
    if (this.isClosed) throw new Error("the story is closed");
    if (this.story.isSetAside) throw new Error(this.story.denial ? DENIED : REPLACED);
    return this.story;
  }
}

/** The sign-off would refuse such a headline or note. So does the Java client, by the same count. */
function checkFits(story: Story, added: string): void {
  const name = story.sectionName;
  if (name === "body" || added === "") return;
  if (name === "headline" && LINE_BREAK.test(added))
    throw new RangeError("a headline has no line break");
  const isFarOver = story.length + added.length > 2 * MAX_SECTION_LENGTH;
  if (isFarOver || [...(story.text() + added)].length > MAX_SECTION_LENGTH)
    throw new RangeError(`a ${name} has at most 4,000 characters`);
}

/** A program in plain JavaScript can pass anything, and the replica trusts the types. */
function checkTypes(positions: readonly unknown[], texts: readonly unknown[]): void {
  if (!positions.every(Number.isInteger)) throw new RangeError("a position is a whole number");
  if (texts.some((text) => typeof text !== "string")) throw new RangeError("text is a string");
}
