import type { Author } from "../edit/author";
import { type EditRows, Row, RowKind, UNSTAMPED } from "../edit/edit-rows";
import type { AuthorLog } from "./author-log";
import type { History } from "./history";

/**
 * Appends rows to a history without making edits of them. It takes only a row that
 * `checkPrerequisites` would plainly apply whole, and leaves every other for that to judge.
 */
export class RowLoader {
  readonly #history: History;
  readonly #rows: EditRows;
  /** By the rows' index of an author. */
  readonly #logs: (AuthorLog | undefined)[];

  constructor(history: History, rows: EditRows) {
    this.#history = history;
    this.#rows = rows;
    this.#logs = rows.authors.map((author) => history.logs.find(author));
  }

  /** False if it has left the row, and changed nothing. */
  load(row: number): boolean {
    const rows = this.#rows;
    const kind = rows.get(row, Row.KIND);
    if (kind === RowKind.OBJECT) return false;
    const log = this.#logOf(rows.get(row, Row.AUTHOR));
    const target = this.#logOf(rows.get(row, Row.TARGET_AUTHOR));
    const number = rows.get(row, Row.NUMBER);
    if (!log || !target || number !== log.count) return false;
    const size = rows.get(row, Row.END) - number;
    const step = rows.get(row, Row.TARGET_STEP);
    const isInsert = kind === RowKind.RIGHT || kind === RowKind.LEFT;
    if (!target.characters.slots.areCharacters(step, step + (isInsert ? 1 : size))) return false;
    if (rows.get(row, Row.TRANSACTION) !== UNSTAMPED && !this.#openBurst(log, row)) return false;
    const weight = rows.get(row, Row.WEIGHT);
    if (isInsert) {
      log.characters.putAscii(number, number + size, rows.text, rows.get(row, Row.CONTENT));
      this.#history.appendInsert(log, size, kind === RowKind.LEFT, target.index, step, weight);
    } else {
      this.#history.appendDelete(log, size, kind === RowKind.BACKWARD, target, step, weight);
    }
    return true;
  }

  /** False if the stamp names a step that is not here. */
  #openBurst(log: AuthorLog, row: number): boolean {
    const { causalIndex } = this.#history;
    const rows = this.#rows;
    const { saw } = rows;
    const from = rows.get(row, Row.SAW_FROM);
    const to = rows.get(row, Row.SAW_TO);
    for (let at = from; at < to; at += 2) {
      if ((this.#logOf(saw[at] as number)?.count ?? 0) <= (saw[at + 1] as number)) return false;
    }
    for (let at = from; at < to; at += 2)
      causalIndex.addNamed(this.#logOf(saw[at] as number) as AuthorLog, saw[at + 1] as number);
    causalIndex.openAfterNamed(log, rows.seconds[row] as number, rows.get(row, Row.TRANSACTION));
    return true;
  }

  #logOf(index: number): AuthorLog | undefined {
    this.#logs[index] ??= this.#history.logs.find(this.#rows.authors[index] as Author);
    return this.#logs[index];
  }
}
