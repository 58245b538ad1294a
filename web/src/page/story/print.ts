import { htmlOf, type Story } from "../../laptop";
import { element } from "../element";
import { FIELD_LABELS, inWords } from "../fields";

const DETAILS = ["byline", "dateline", "urgency", "embargo", "note"] as const;

/** Prints the whole story. The editor cannot be printed, since it draws only what is on screen. */
export function printWhole(story: Story): void {
  addEventListener("beforeprint", () => {
    const copy = printCopy(story);
    document.body.append(copy);
    addEventListener("afterprint", () => copy.remove(), { once: true });
  });
}

function printCopy(story: Story): HTMLElement {
  const details = DETAILS.filter((name) => story.field(name) !== "").flatMap((name) => [
    element("dt", {}, FIELD_LABELS[name]),
    element("dd", { dir: "auto" }, inWords(name, story.field(name))),
  ]);
  const copy = element(
    "article",
    { class: "print-copy" },
    element("header", {}, story.field("slug") || story.id, story.state === "spiked" && " · Spiked"),
    element("h1", { dir: "auto" }, story.field("headline")),
    details.length > 0 && element("dl", {}, ...details),
  );
  copy.insertAdjacentHTML("beforeend", htmlOf(story.formatted()).replaceAll("\n", ""));
  for (const block of copy.querySelectorAll("p, h2, li, td")) block.setAttribute("dir", "auto");
  const printed = new Date().toLocaleString([], { dateStyle: "long", timeStyle: "long" });
  copy.append(element("footer", {}, `Ends. Printed ${printed}, from this laptop’s copy.`));
  return copy;
}
