/**
 * What Chromium draws of a page, from its layout and its pixels alone. It knows nothing of tags or of style
 * sheets, and shares no code with the readers of HTML that it judges.
 */
import type { Page } from "playwright-core";

export interface DrawnLetter {
  /** After `^` if it stands above its line, `_` if below, and `~` if it is struck out. */
  spelled: string;
  /** The left edge of the outermost cell of a row that has other words too, if it is in one. */
  cellLeft: number | undefined;
}

interface Piece {
  text: string;
  box: number[];
  isStruck: boolean;
  /** The boxes of the cells around it, from the outermost. */
  cells: number[][];
}

export async function drawnLetters(page: Page): Promise<DrawnLetter[]> {
  const all = await piecesOf(page);
  const hasInk = await inkIn(page, all);
  const lines: Piece[][] = [];
  const pieces = all.filter((_, index) => hasInk[index]);
  for (const piece of pieces) {
    const [first] = lines.at(-1) ?? [];
    const isBeside =
      first && first.cells.at(-1) === piece.cells.at(-1) && overlap(first.box, piece.box);
    if (isBeside) lines.at(-1)?.push(piece);
    else lines.push([piece]);
  }
  const rowOf = ({ cells }: Piece) =>
    cells.find((cell) => pieces.some((it) => it.cells.some((other) => isSideBySide(cell, other))));
  // A table's foot may be written before its body.
  const topOf = ([first]: Piece[]) => (first && (rowOf(first) ?? first.box)[1]) ?? 0;
  return lines
    .sort((a, b) => topOf(a) - topOf(b))
    .flatMap((line) =>
      line
        .toSorted(({ box: [a = 0] }, { box: [b = 0] }) => a - b)
        .flatMap((piece) => {
          const rise = baselineOf(line[0] as Piece) - baselineOf(piece);
          const marks = (rise > 2 ? "^" : rise < -2 ? "_" : "") + (piece.isStruck ? "~" : "");
          return [...piece.text.replace(/[\s\p{Cf}]/gu, "")].map((letter) => ({
            spelled: marks + letter,
            cellLeft: rowOf(piece)?.[0],
          }));
        }),
    );

  function isSideBySide(one: number[], other: number[]): boolean {
    return one !== other && one[0] !== other[0] && one[1] === other[1] && !holds(one, other);
  }
}

const overlap = ([, top = 0, , height = 0]: number[], [, y = 0, , h = 0]: number[]) =>
  y < top + height - 2 && top < y + h - 2;
const holds = ([left = 0, , width = 0]: number[], [x = 0]: number[]) =>
  left <= x && x < left + width;
const baselineOf = ({ box: [, top = 0, , height = 0] }: Piece) => top + 0.8 * height;

/** Each piece of text that has been laid out, with lists' markers and what style sheets add. */
async function piecesOf(page: Page): Promise<Piece[]> {
  const session = await page.context().newCDPSession(page);
  const { documents, strings } = await session.send("DOMSnapshot.captureSnapshot", {
    computedStyles: ["display", "-webkit-text-decorations-in-effect"],
  });
  await session.detach();
  const [{ nodes, layout, textBoxes }] = documents as [(typeof documents)[0]];
  const style = (index: number, which: number) => strings[layout.styles[index]?.[which] ?? -1];
  const cellsAround = (node: number): number[][] => {
    if (node < 0) return [];
    const index = layout.nodeIndex.indexOf(node);
    const isCell = nodes.nodeType?.[node] === 1 && style(index, 0) === "table-cell";
    const outer = cellsAround(nodes.parentIndex?.[node] ?? -1);
    return isCell ? [...outer, layout.bounds[index] ?? []] : outer;
  };
  return textBoxes.layoutIndex
    .map((index, at) => ({
      text: (strings[layout.text[index] ?? -1] ?? "").substr(
        textBoxes.start[at] ?? 0,
        textBoxes.length[at],
      ),
      box: textBoxes.bounds[at] ?? [],
      isStruck: !!style(index, 1)?.includes("line-through"),
      cells: cellsAround(layout.nodeIndex[index] ?? -1),
    }))
    .filter(({ text }) => /\S/.test(text));
}

/** Whether the pixels well inside each piece are of more than one colour. */
async function inkIn(page: Page, pieces: Piece[]): Promise<boolean[]> {
  const picture = [...(await page.screenshot())];
  return page.evaluate(
    async ({ picture, boxes }) => {
      const bitmap = await createImageBitmap(new Blob([new Uint8Array(picture)]));
      const canvas = new OffscreenCanvas(bitmap.width, bitmap.height).getContext("2d");
      canvas?.drawImage(bitmap, 0, 0);
      return boxes.map(([x = 0, y = 0, width = 0, height = 0]) => {
        if (!canvas || width < 3 || height < 3) return false;
        const { data } = canvas.getImageData(x + 1, y + 1, width - 2, height - 2);
        return new Set(new Uint32Array(data.buffer)).size > 1;
      });
    },
    { picture, boxes: pieces.map(({ box }) => box) },
  );
}
