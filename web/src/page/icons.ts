import { button } from "./element";

const OUTLINES = {
  undo: "M7 4 3 8l4 4M3 8h9a4.5 4.5 0 0 1 0 9H8",
  redo: "m13 4 4 4-4 4M17 8H8a4.5 4.5 0 0 0 0 9h4",
  find: "M14 8.5a5.5 5.5 0 1 1-11 0 5.5 5.5 0 0 1 11 0zM12.5 12.5 17 17",
  authors: "m12 3 4.5 4.5-6.5 6.5H5.5V9.5zM5.5 14 3.5 16M3 18h14",
  download: "M10 3v10M6 9l4 4 4-4M3.5 14v3h13v-3",
  link: "m8 12 4-4M9 5.5l1.5-1.5a3.9 3.9 0 0 1 5.5 5.5L14.5 11M11 14.5 9.5 16A3.9 3.9 0 0 1 4 10.5L5.5 9",
  theme: "M16.5 12A7 7 0 0 1 8 3.5 7 7 0 1 0 16.5 12z",
  review: "M5 3v3c0 3 5 3 5 7v4M15 3v3c0 3-5 3-5 7M7 14.5l3 3 3-3",
  history: "M3.5 10a6.5 6.5 0 1 0 2-4.7L3.5 7.5M3.5 3.5v4h4M10 6.5V10l2.5 1.5",
  wire: "M17 3 3 8.5l5.5 3 3 5.5zM17 3l-8.5 8.5",
  comment: "M3.5 4h13v9.5H9L5.5 17v-3.5h-2z",
  previous: "m5 12.5 5-5 5 5",
  next: "m5 7.5 5 5 5-5",
  close: "m5 5 10 10M15 5 5 15",
  bold: "M6 10h4.5a3 3 0 0 0 0-6H6v12h5.25a3 3 0 0 0 0-6H6M6.75 4v12",
  italic: "M8.5 4h6M5.5 16h6M11.5 4l-3 12",
  superscript: "m3 8 7.5 8.5M10.5 8 3 16.5M13.5 4.5a1.6 1.6 0 0 1 3.2.2c0 1.3-3.2 2.3-3.2 3.8H17",
  subhead: "M5 4v12M15 4v12M5 10h10",
  bullet: "M8 5h9M8 10h9M8 15h9M3.5 5H4M3.5 10H4M3.5 15H4",
  number: "M9 5h8M9 10h8M9 15h8M3 4.5l1.5-1V8M3 12.7a1.3 1.3 0 0 1 2.6.2c0 1.2-2.6 2-2.6 3.6h2.8",
  row: "M3 4h14v12H3zM3 8h14M3 12h14M9 4v12",
  columns: "M10 16H3V4h14v5M3 8h14M3 12h7M9 4v12M15 12v6M12 15h6",
  suggest: "m13 3.5 3.5 3.5L8 15.5l-4.5 1 1-4.5zM11 5.5 14.5 9",
  passage: "M10 13V3M6.5 6.5 10 3l3.5 3.5M6 9.5H4V17h12V9.5h-2",
  laptop: "M4.5 5h11v8h-11zM2.5 15.5h15",
  more: "M3.5 10h1M9.5 10h1M15.5 10h1",
  plus: "M10 4v12M4 10h12",
};

export type IconName = keyof typeof OUTLINES;

export function icon(name: IconName): SVGElement {
  const namespace = "http://www.w3.org/2000/svg";
  const svg = document.createElementNS(namespace, "svg");
  svg.setAttribute("class", "icon");
  svg.setAttribute("viewBox", "0 0 20 20");
  svg.setAttribute("aria-hidden", "true");
  svg.appendChild(document.createElementNS(namespace, "path")).setAttribute("d", OUTLINES[name]);
  return svg;
}

export function iconButton(name: IconName, label: string, onPress: () => void): HTMLButtonElement {
  return button({ class: "tool", "aria-label": label, title: label }, onPress, icon(name));
}
