import type { Author, History, IdRange } from "../../text";

const MASK = 2 ** 30 - 1;

/**
 * Numbers that only somebody who has seen an author's steps can give. The first question about
 * an author costs O(steps of that author), and later ones O(1).
 */
export class TypedDigests {
  readonly #history: History;
  readonly #digests = new Map<Author, Int32Array>();

  constructor(history: History) {
    this.#history = history;
  }

  /** Covers all that the author had typed or set by the last of these steps, if the history has it. */
  through({ author, to }: IdRange): number | undefined {
    const byStep = this.#digests.get(author) ?? this.#digestsOf(author);
    this.#digests.set(author, byStep);
    return byStep[to - 1];
  }

  #digestsOf(author: Author): Int32Array {
    const byStep = new Int32Array(this.#history.count(author));
    let digest = 0;
    for (const edit of this.#history.editsOf(author, 0, byStep.length)) {
      if (edit.kind === "insert") {
        let step = edit.number;
        for (const character of edit.text) {
          digest = extend(digest, character);
          byStep[step++] = digest;
        }
      } else {
        const value = edit.kind === "field" ? edit.value : "";
        byStep.fill([...value].reduce(extend, byStep[edit.number - 1] ?? 0), edit.number, edit.end);
      }
    }
    return byStep;
  }
}

function extend(digest: number, character: string): number {
  return (31 * digest + (character.codePointAt(0) as number)) & MASK;
}
