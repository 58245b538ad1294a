import { type FieldName, isSection, type Story } from "../../laptop";
import { FIELD_NAMES } from "../fields";

const NAME_LENGTH = 80;

/** Saves the story as it is on screen to a file. It needs no network or storage. */
export function download(story: Story): void {
  saveFile(
    `${story.field("slug").trim().slice(0, NAME_LENGTH) || story.id}.txt`,
    asPlainText(story),
  );
}

/** The fields, and then the text. */
export function asPlainText(story: Story): string {
  const whole = (name: FieldName) =>
    isSection(name) ? story.section(name).text() : story.field(name);
  const header = FIELD_NAMES.filter((name) => story.field(name) !== "")
    .map((name) => `${name.toUpperCase()}: ${whole(name)}\n`)
    .join("");
  return header + (header && "\n") + story.text();
}

export function saveFile(name: string, text: string): void {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([text], { type: "text/plain" }));
  link.download = name;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
