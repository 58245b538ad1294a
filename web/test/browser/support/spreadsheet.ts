import { expect } from "vitest";
import { savedText } from "./fixtures";

/** As a spreadsheet copies it. */
export function copied(rows: string, end = "") {
  const cells = rows.replaceAll("|", "<td>").replaceAll("\n", "<tr><td>");
  return {
    "text/plain": rows.replaceAll("|", "\t") + end,
    "text/html": `<table><tr><td>${cells}</table>`,
  };
}

export async function hasRows(rows: string): Promise<void> {
  await expect.poll(savedText).toBe(rows.replaceAll("|", "\t"));
}
