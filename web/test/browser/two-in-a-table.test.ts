import { expect, test } from "vitest";
import { asShown, type Grid, gridIn, withBlock } from "../page/support/grid-model";
import { Writing } from "../page/support/writing";
import { savedText } from "./support/fixtures";
import { clickCell, command, twoWithRows } from "./support/spreadsheet";
import type { Tab } from "./support/tab";

const TURNS = 14;
const DEEDS_IN_A_TURN = 5;

/** The cell that somebody's caret was put in. It is gone once its row or column is deleted. */
interface Caret {
  row: number;
  column: number;
  isGone?: boolean;
  /** An empty cell cannot always be told from its neighbour after that. */
  hasNewColumns?: boolean;
}

/** What two people should have after each deed, in a spreadsheet's terms. */
class Desk {
  grid: Grid;
  readonly carets = new Map<Tab, Caret>();
  readonly log: string[] = [];
  #figures = 0;

  constructor(
    rows: string,
    readonly random: Writing,
  ) {
    this.grid = asShown(gridIn(rows.replaceAll("|", "\t")));
  }

  get width(): number {
    return this.grid[0]?.length ?? 0;
  }

  figure(): string {
    return String(10 + this.#figures++);
  }

  set(caret: Caret, words: string): void {
    this.grid = withBlock(this.grid, caret, [[words]]) as Grid;
  }

  wordsAt({ row, column }: Caret): string {
    return this.grid[row]?.[column] ?? "";
  }

  add(line: "row" | "column", at: number): void {
    if (line === "row") this.grid.splice(at, 0, Array(this.width).fill(""));
    else for (const cells of this.grid) cells.splice(at, 0, "");
    for (const caret of this.carets.values()) {
      caret.hasNewColumns ||= line === "column";
      caret[line] += Number(caret[line] >= at);
    }
  }

  remove(line: "row" | "column", at: number): void {
    if (line === "row") this.grid.splice(at, 1);
    else for (const cells of this.grid) cells.splice(at, 1);
    for (const caret of this.carets.values()) {
      caret.hasNewColumns ||= line === "column";
      caret.isGone ||= caret[line] === at;
      caret[line] -= Number(caret[line] > at);
    }
  }
}

/** Each leaves the caret after its cell's words, with nothing selected. */
type Deed = (desk: Desk, tab: Tab, caret: Caret) => Promise<unknown>;

async function typeAtEnd(desk: Desk, tab: Tab, caret: Caret, old = desk.wordsAt(caret)) {
  const figure = desk.figure();
  await tab.type(figure);
  desk.set(caret, old + figure);
}

async function pointAnywhere(desk: Desk, tab: Tab, caret: Caret) {
  const [row, column] = [desk.grid.length, desk.width].map((size) => desk.random.below(size));
  Object.assign(caret, { row, column, isGone: false });
  desk.log.push(`at ${row}, ${column}`);
  await clickCell(tab, caret.row, caret.column);
}

const adding =
  (name: string, line: "row" | "column", after: number): Deed =>
  async (desk, tab, caret) => {
    if (line === "column" && desk.width > 4) return;
    await command(tab, name);
    const at = caret[line] + after;
    desk.add(line, at);
    Object.assign(caret, line === "row" ? { row: at, column: 0 } : { column: at });
  };

const deleting =
  (line: "row" | "column"): Deed =>
  async (desk, tab, caret) => {
    if ((line === "row" ? desk.grid.length : desk.width) < 4) return;
    await command(tab, `Delete the ${line}`);
    desk.remove(line, caret[line]);
    await pointAnywhere(desk, tab, caret);
  };

const DEEDS: Record<string, Deed> = {
  async clicks(desk, tab, caret) {
    await pointAnywhere(desk, tab, caret);
    if (desk.wordsAt(caret).length < 4) await typeAtEnd(desk, tab, caret);
  },
  async tabs(desk, tab, caret) {
    const next = caret.row * desk.width + caret.column + 1;
    if (next === desk.grid.length * desk.width) {
      // From an empty last row, Tab would leave the table.
      await typeAtEnd(desk, tab, caret);
      desk.add("row", desk.grid.length);
    }
    await tab.press("Tab");
    Object.assign(caret, { row: Math.floor(next / desk.width), column: next % desk.width });
    await typeAtEnd(desk, tab, caret, "");
  },
  async arrows(desk, tab, caret) {
    const way = desk.random.pick([-1, 1]);
    await tab.press(way < 0 ? "ArrowUp" : "ArrowDown");
    caret.row = Math.max(0, Math.min(desk.grid.length - 1, caret.row + way));
    if (desk.wordsAt(caret).length < 4) await typeAtEnd(desk, tab, caret);
  },
  async backspaces(desk, tab, caret) {
    await tab.press("Backspace", desk.wordsAt(caret).length + 2);
    desk.set(caret, "");
    if (desk.random.below(2)) await typeAtEnd(desk, tab, caret);
  },
  async "pastes a column"(desk, tab, caret) {
    const block = [[desk.figure()], [desk.figure()]];
    await tab.paste(`${block.join("\r\n")}\r\n`);
    desk.grid = withBlock(desk.grid, caret, block) as Grid;
    caret.row++;
  },
  "adds a row above": adding("Add a row above", "row", 0),
  "adds a row below": adding("Add a row below", "row", 1),
  "adds a column before": adding("Add a column before", "column", 0),
  "adds a column after": adding("Add a column after", "column", 1),
  "deletes a row": deleting("row"),
  "deletes a column": deleting("column"),
};

/** A key after a colleague's turn goes into the cell that was pointed at before it, or is refused with a reason. */
async function typeWhereLeft(desk: Desk, tab: Tab, caret: Caret): Promise<void> {
  const refusal = tab.page.getByText("to place it again");
  await tab.type("x");
  if (await refusal.isVisible()) {
    expect(caret.isGone || caret.hasNewColumns, "a key was refused for nothing").toBe(true);
    return tab.page.getByRole("alert").filter({ has: refusal }).getByRole("button").click();
  }
  expect(caret.isGone, "a key was taken in a cell that is gone").toBe(false);
  const words = gridIn(await tab.text())[caret.row]?.[caret.column] ?? "";
  expect(words.replace(/x/g, "")).toBe(desk.wordsAt(caret).replace(/x/g, ""));
  expect(words).toHaveLength(desk.wordsAt(caret).length + 1);
  desk.set(caret, words);
}

test("two people's random keys, pastes and commands leave each figure in the cell that a spreadsheet would", async ({
  onTestFailed,
}) => {
  const rows = "A|B|C|D\n1|2\n3||4|5\n|6|\n7|8|9";
  const desk = new Desk(rows, new Writing(Number(process.env.SEED)));
  onTestFailed(() => console.error(desk.log.join("\n")));
  const [ana, ben] = await twoWithRows(rows);
  for (let turn = 0; turn < TURNS; turn++) {
    const [tab, other] = turn % 2 ? [ben, ana] : [ana, ben];
    const caret = desk.carets.get(tab) ?? { row: 0, column: 0 };
    if (desk.carets.has(tab)) await typeWhereLeft(desk, tab, caret);
    desk.carets.set(tab, caret);
    await tab.read();
    await pointAnywhere(desk, tab, caret);
    for (let done = 0; done < DEEDS_IN_A_TURN; done++) {
      const [name, deed] = desk.random.pick(Object.entries(DEEDS));
      desk.log.push(`${turn}: ${name} in ${JSON.stringify([caret, desk.grid])}`);
      await deed(desk, tab, caret);
      expect(asShown(gridIn(await tab.text()))).toEqual(desk.grid);
    }
    caret.hasNewColumns = false;
    await other.shows(await tab.text());
    expect(await other.editor.locator(".style-row").count()).toBe(desk.grid.length);
  }
  await expect.poll(async () => asShown(gridIn(await savedText()))).toEqual(desk.grid);
}, 180_000);
