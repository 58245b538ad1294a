import { type Wording, wordingsOf } from "../../../src/page/review/alternative-wordings";
import { ClashMarks, type Markable } from "../../../src/page/review/clash-marks";
import type { MarkStatus } from "../../../src/page/review/clashes";
import { ReviewAnnotations } from "../../../src/page/review/review-annotations";
import { Author, type Edit, Replica, type SectionChange } from "../../../src/text";
import { lacking } from "../../text/support/random-writers";

/** One person's replica of a story, with the marks that their page would show. */
export class Reviewer {
  readonly replica: Replica;
  readonly author: Author;
  readonly annotations: ReviewAnnotations;
  readonly marks: ClashMarks;
  readonly story: Markable;
  seconds = 1_000;
  /** For a Java laptop, the latest step that it has named of each author. */
  readonly #named: Map<Author, number> | undefined;

  /** @param reach 0 gives the stamps of a Java laptop */
  constructor(user: string, reach = 400, nonce = "0000000000000001") {
    const replica = new Replica(reach);
    const privileged = Author.of(user, "00000000000000ff");
    this.replica = replica;
    this.#named = reach === 0 ? new Map() : undefined;
    this.author = Author.of(user, nonce);
    this.story = {
      sectionName: "body",
      get length() {
        return replica.length;
      },
      slice: (from, to) => replica.text(from, to),
      caretAt: (position) => replica.caretAt(position),
      positionOf: (caret) => replica.positionOf(caret),
      stretches: (from, to) => replica.stretches(from, to),
      stretchAt: (position) => replica.stretchAt(position),
      concurrent: (a, b) => replica.wereUnaware(a, b),
      counts: () => replica.history.version(),
      runs: replica.runs.bind(replica),
    };
    this.annotations = new ReviewAnnotations({
      annotations: replica.history.annotations,
      annotate: (body, isPrivileged) =>
        void replica.annotate(isPrivileged ? privileged : this.author, isPrivileged, body),
      count: (author) => replica.history.count(author),
    });
    this.marks = new ClashMarks(this.story, this.annotations);
  }

  get text(): string {
    return this.replica.text();
  }

  splice(at: number, deleted: number, inserted: string): Edit[] {
    const edits: Edit[] = [];
    if (this.#hasUnnamedWords()) this.replica.endBurst();
    if (deleted > 0)
      edits.push(...this.replica.delete(this.author, at, at + deleted, this.seconds));
    if (inserted !== "") edits.push(this.replica.insert(this.author, at, inserted, this.seconds));
    for (const { author, number } of edits.flatMap(({ stamp }) => stamp?.saw ?? []))
      this.#named?.set(author, number);
    this.marks.scan.changed(at, at + inserted.length);
    return edits;
  }

  /** Stands in for Java's `UnnamedWords`, in a short text with a second between edits. */
  #hasUnnamedWords(): boolean {
    const named = this.#named;
    if (!named) return false;
    return this.replica
      .stretches(0, this.replica.length)
      .some(
        ({ typedLast: { author, step } }) =>
          author !== this.author && step > (named.get(author) ?? -1),
      );
  }

  /** Makes edits, each written as the text before it and then [what goes|what comes]. */
  rewrite(...edits: string[]): this {
    for (const edit of edits) {
      const [, before = "", old = "", wanted = ""] = /^(.*)\[(.*)\|(.*)\]$/s.exec(edit) ?? [];
      const at = this.text.indexOf(before + old);
      if (at < 0) throw new Error(`${edit} is not in ${this.text}`);
      this.seconds++;
      this.splice(at + before.length, old.length, wanted);
    }
    return this;
  }

  receive(...others: Reviewer[]): this {
    for (const { replica } of others) {
      const changes: SectionChange[] = [];
      for (const edit of lacking(this.replica, replica)) this.replica.apply(edit, changes);
      this.marks.scan.received(changes);
    }
    return this;
  }

  marked(status: MarkStatus = "unchecked"): string[] {
    this.#finish();
    return this.marks.all(status).map(({ from, to }) => this.replica.text(from, to));
  }

  /** Each sentence that has a clash, by where it starts. */
  statuses(): Record<number, MarkStatus> {
    this.#finish();
    return Object.fromEntries(
      this.marks.scan.places.map(({ from, finding }) => [from, finding.status]),
    );
  }

  check(asEditor: boolean, range = { from: 0, to: this.replica.length }): this {
    this.#finish();
    this.annotations.check(
      this.marks.examine(range).flatMap(({ effects }) => effects),
      asEditor,
    );
    return this;
  }

  wordings(index = 0): Wording[] {
    this.#finish();
    const mark = this.marks.all("unchecked")[index];
    return mark ? wordingsOf(this.story, this.marks.examine(mark), "unchecked") : [];
  }

  #finish(): void {
    this.marks.catchUp(this.annotations.read());
    for (let steps = 0; !this.marks.scan.finished; steps++) {
      if (steps > 2_000) throw new Error("the survey does not end");
      this.marks.scan.step();
    }
  }
}
