import { expect } from "vitest";
import { arrive, cluster, savedText, story, tokenOf } from "./fixtures";
import type { Tab } from "./tab";

/** As a spreadsheet copies it. */
export function copied(rows: string, end = "") {
  const cells = rows.replaceAll("|", "<td>").replaceAll("\n", "<tr><td>");
  return {
    "text/plain": rows.replaceAll("|", "\t") + end,
    "text/html": `<table><tr><td>${cells}</table>`,
  };
}

/** As the editor copies a whole row with its line break. */
export function copiedRow(row: string) {
  const text = `${row.replaceAll("|", "\t")}\n`;
  const spans = [{ from: 0, to: row.length, style: "row", value: "first" }];
  return { "text/plain": text, "application/x-quillhouse+json": JSON.stringify({ text, spans }) };
}

export async function hasRows(rows: string, ...tabs: Tab[]): Promise<void> {
  await expect.poll(savedText).toBe(rows.replaceAll("|", "\t"));
  for (const tab of tabs) await tab.shows(rows.replaceAll("|", "\t"));
}

/** Two people with a table that neither can undo. Its short rows stay short, as a script would leave them. */
export async function twoWithRows(rows: string) {
  const cleo = await arrive("cleo");
  await cleo.paste(copied(rows));
  await cleo.says("Saved");
  const url = `${cluster.node(0).url}/api/stories/${story}/text`;
  const headers = { Authorization: `Bearer ${tokenOf("cleo")}` };
  const tag = (await fetch(url, { headers })).headers.get("ETag") ?? "";
  const body = rows.replaceAll("|", "\t");
  await fetch(url, { method: "PUT", body, headers: { ...headers, "If-Match": tag } });
  await hasRows(rows);
  await cleo.page.close();
  return [await arrive("ana"), await arrive("ben", 1)] as const;
}

/** A point near the far side of a cell, found as a user would: by the row, and by the first row's cell above it. */
export async function pointIn({ editor }: Tab, row: number, column: number) {
  const line = editor.locator(".style-row").nth(row);
  await line.scrollIntoViewIfNeeded();
  return line.evaluate((line, column) => {
    line.scrollIntoView({ block: "center" });
    // As by the wheel. Otherwise a press at the same spot is taken to be aimed at the row that was there.
    dispatchEvent(new WheelEvent("wheel"));
    const rows = [...(line.parentElement?.children ?? [])];
    const { top, right } = line.getBoundingClientRect();
    const tabs = rows.map((each) => each.querySelectorAll(".cell-gap")[column]);
    const next = tabs.find(Boolean)?.getBoundingClientRect().right;
    return { x: next ? next - 15 : right - 5, y: top + 16 };
  }, column);
}

export async function clickCell(tab: Tab, row: number, column: number, clickCount = 1) {
  const { x, y } = await pointIn(tab, row, column);
  await tab.page.mouse.click(x, y, { clickCount });
}

export async function command(tab: Tab, name: string): Promise<void> {
  await tab.button("Rows and columns").click();
  await tab.page.getByRole("menuitem", { name }).click();
}
