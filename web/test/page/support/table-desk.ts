import { ON } from "../../../src/laptop";
import { type TableCommand, tableCommand } from "../../../src/page/formatting/table-commands";
import { gridIn, rangeOf } from "./grid-model";
import { HeadlessWriter } from "./headless-writer";
import { Writing } from "./writing";

/** A wrong table is plausible if it still has the same number of cells in every line. */
export type Verdict = "right" | "obvious" | "plausible";

/**
 * Two or three people make one or two seeded edits each in a table, with the page's own commands, and then merge.
 * The verdict knows only the row and the column for which each letter was typed.
 */
export function mergedTable(seed: number, madeBy: "page" | "script") {
  const random = new Writing(seed);
  let [nextLetter, nextName] = [0x4e00, 100];
  const letters = (count: number) =>
    Array.from({ length: count }, () => String.fromCharCode(nextLetter++)).join("");
  const table = Array.from({ length: 6 }, () => [2, 2, 2].map(letters).join("\t")).join("\n");
  const maker = new HeadlessWriter("ben", (story) => {
    if (madeBy === "page") return;
    story.insert(0, table);
    story.mark({ from: 0, to: table.length, style: "row", value: ON });
  });
  if (madeBy === "page") maker.pasteTable(table);
  const writers = [new HeadlessWriter("ana", maker), maker, new HeadlessWriter("cy", maker)];
  const typedFor = new Map<string, [row: number, column: number]>();
  const readings = new Set<string>();

  for (const writer of writers.toSpliced(random.below(4), 1)) {
    const [rows, columns] = [
      [0, 1, 2, 3, 4, 5],
      [0, 1, 2],
    ];
    const noteScreen = () => {
      for (const [down, cells] of gridIn(writer.text()).entries())
        for (const [across, words] of cells.entries()) {
          const name = [rows[down], columns[across]] as [number, number];
          for (const letter of words) if (!typedFor.has(letter)) typedFor.set(letter, name);
          readings.add(`${name} ${words}`);
        }
    };
    const cellAt = (row: number, column: number) => rangeOf(gridIn(writer.text()), { row, column });
    const type = ({ from, to }: { from: number; to: number }, insert: string) =>
      writer.dispatch({ changes: { from, to, insert }, userEvent: "input.type" });
    noteScreen();
    for (let left = 1 + random.below(2); left > 0; left--) {
      const [row, column] = [random.below(rows.length), random.below(columns.length)];
      const [cell, kind, after] = [cellAt(row, column), random.below(10), random.below(2)];
      const command = (name: TableCommand) => {
        writer.dispatch({ selection: { anchor: cell.from } });
        const spec = tableCommand(name, writer.state, writer.story.formatting);
        if (typeof spec === "string") throw new Error(spec);
        writer.dispatch(spec);
      };
      if (kind < 2) type({ from: cell.to, to: cell.to }, letters(1));
      else if (kind < 4) type(cell, letters(random.below(3)));
      else if (kind === 4) type({ from: cell.from, to: cell.from }, letters(1));
      else if (kind < 7) {
        command(after ? "Add a row below" : "Add a row above");
        rows.splice(row + after, 0, nextName++);
        for (const each of columns.keys())
          type(cellAt(row + after, each), letters(random.below(3)));
      } else if (kind === 7) {
        command("Delete the row");
        rows.splice(row, 1);
      } else if (kind === 8) {
        command(after ? "Add a column after" : "Add a column before");
        columns.splice(column + after, 0, nextName++);
        for (const each of rows.keys())
          type(cellAt(each, column + after), letters(random.below(2)));
      } else if (columns.length > 2) {
        command("Delete the column");
        columns.splice(column, 1);
      }
      noteScreen();
    }
  }
  for (const writer of writers) maker.receive(writer);
  const grid = gridIn(maker.text());
  return { grid, verdict: judged(grid, typedFor, readings) };
}

/** Wrong if a line mixes rows, a row lies in two lines, the same of columns, or a cell reads as on nobody's screen. */
function judged(
  grid: string[][],
  typedFor: ReadonlyMap<string, [number, number]>,
  readings: ReadonlySet<string>,
): Verdict {
  const pairs = new Map<string, number>();
  const differs = (key: string, value: number) => {
    if (!pairs.has(key)) pairs.set(key, value);
    return pairs.get(key) !== value;
  };
  const isWrong = grid.some((cells, line) =>
    cells.some((words, index) =>
      [...words].some((letter) => {
        const [row, column] = typedFor.get(letter) as [number, number];
        return (
          differs(`line ${line}`, row) ||
          differs(`row ${row}`, line) ||
          differs(`index ${index}`, column) ||
          differs(`column ${column}`, index) ||
          !readings.has(`${[row, column]} ${words}`)
        );
      }),
    ),
  );
  if (!isWrong) return "right";
  return grid.every(({ length }) => length === grid[0]?.length) ? "plausible" : "obvious";
}
