/** A table as a spreadsheet would hold it. It knows nothing of tabs, positions or edits. */
export type Grid = string[][];

export interface Cell {
  readonly row: number;
  readonly column: number;
}

export function gridIn(text: string): Grid {
  return text.split(/\r?\n/).map((row) => row.split("\t"));
}

/** With every row at the full width, as the screen shows it. */
export function asShown(grid: Grid): Grid {
  const width = Math.max(...grid.map(({ length }) => length));
  return grid.map((row) => Array.from({ length: width }, (_, column) => row[column] ?? ""));
}

/** Where a cell's words are in the table's text, if its row has it. */
export function rangeOf(grid: Grid, { row, column }: Cell, lineEnd = "\n") {
  const above = grid.slice(0, row).map((cells) => cells.join("\t") + lineEnd);
  const cells = grid[row] as string[];
  const before = cells.slice(0, column).map((words) => `${words}\t`);
  const from = above.join("").length + before.join("").length;
  const words = cells[column];
  return words === undefined
    ? { from: from - 1, to: from - 1, column }
    : { from, to: from + words.length };
}

/** The grid after a block is pasted at a cell, or undefined if it reaches past the last column. */
export function withBlock(grid: Grid, { row, column }: Cell, block: Grid): Grid | undefined {
  const result = asShown(grid);
  const width = result[0]?.length ?? 0;
  for (const [down, cells] of block.entries())
    for (const [across, words] of cells.entries()) {
      if (column + across >= width && words !== "") return undefined;
      result[row + down] ??= Array(width).fill("");
      if (column + across < width) (result[row + down] as string[])[column + across] = words;
    }
  return result;
}
