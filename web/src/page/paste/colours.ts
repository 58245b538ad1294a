/** Compares colours however they are written. The node's `Colours` has the same rules, without a browser to ask. */

/** In each of red, green and blue. No eye tells such colours apart. */
const LIKE_LEVELS = 8;
const UNSET = "#010203";

let canvas: OffscreenCanvasRenderingContext2D | null | undefined;
const spellings = new Map<string, string>();

/** `#rrggbb`, `#rrggbbaa` or `transparent`. What is no colour stays as it is. */
export function colourOf(value: string): string {
  if (/^(|initial|currentcolor|transparent)$/.test(value)) return value;
  const spelled = spellings.get(value) ?? drawn(value);
  if (spellings.size > 1_000) spellings.clear();
  spellings.set(value, spelled);
  return spelled;
}

function drawn(value: string): string {
  canvas ??= new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  if (!canvas || value === "none") return "transparent";
  canvas.fillStyle = UNSET;
  // An attribute such as `bgcolor` needs no `#`.
  canvas.fillStyle = /^[\da-f]{6}$/.test(value) ? `#${value}` : value;
  const read = String(canvas.fillStyle);
  if (read.startsWith("#")) return read === UNSET ? value : read;
  canvas.clearRect(0, 0, 1, 1);
  canvas.fillRect(0, 0, 1, 1);
  const levels = [...canvas.getImageData(0, 0, 1, 1).data];
  return levels[3] === 0 ? "transparent" : hexOf(levels[3] === 255 ? levels.slice(0, 3) : levels);
}

/** What is seen of one such colour on another. Empty if that is unknown. */
export function over(front: string, back: string): string {
  if (front === "transparent") return back;
  if (!/^#[\da-f]{8}$/.test(front)) return front;
  if (!back.startsWith("#")) return "";
  const alpha = level(front, 3) / 255;
  return hexOf([0, 1, 2].map((it) => alpha * level(front, it) + (1 - alpha) * level(back, it)));
}

export function areAlike(one: string, other: string): boolean {
  return /^(#[\da-f]{6}){2}$/.test(one + other)
    ? [0, 1, 2].every((it) => Math.abs(level(one, it) - level(other, it)) <= LIKE_LEVELS)
    : one === other;
}

/** The one colour that a background's pictures leave, if they are gradients that do not change. Otherwise empty. */
export function colourOfGradients(pictures: string, behind: string, current: string): string {
  if (/(url|image-set)\(/.test(pictures)) return "";
  let seen = behind;
  for (const layer of pictures
    .split(/[\w-]*gradient\(/)
    .slice(1)
    .reverse()) {
    const stops = (layer.match(/[\w#-]+(\([^()]*\))?/g) ?? [])
      .map((it) => (it === "currentcolor" ? current : colourOf(it)))
      .filter((it) => /^(#|transparent$|$)/.test(it))
      .map((it) => over(it, seen));
    if (!stops.every((it) => areAlike(it, stops[0] ?? ""))) return "";
    seen = stops[0] ?? "";
  }
  return seen;
}

function level(hex: string, part: number): number {
  return Number(`0x${hex.slice(1 + 2 * part, 3 + 2 * part)}`);
}

function hexOf(levels: number[]): string {
  return `#${levels.map((it) => Math.round(it).toString(16).padStart(2, "0")).join("")}`;
}
