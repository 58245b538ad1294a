import type { FieldName, Story } from "../../laptop";

const FIELDS: FieldName[] = [
  "slug",
  "headline",
  "byline",
  "dateline",
  "urgency",
  "embargo",
  "note",
];

/** Saves the story as it is on screen to a file, fields first. It needs no network or storage. */
export function download(story: Story): void {
  const header = FIELDS.filter((name) => story.field(name) !== "")
    .map((name) => `${name.toUpperCase()}: ${story.field(name)}\n`)
    .join("");
  const file = new Blob([header, header && "\n", story.text()], { type: "text/plain" });
  const link = document.createElement("a");
  link.href = URL.createObjectURL(file);
  link.download = `${story.id}.txt`;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
