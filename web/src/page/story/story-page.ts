import { isShortened, type Laptop, type Story } from "../../laptop";
import { type EditorOptions, mountEditor, type SectionViews } from "../editor/editor";
import { mountHeadline, mountNote } from "../editor/headline-and-note";
import { UndoOrder } from "../editor/undo-order";
import { button, element, fill, say } from "../element";
import { Notices } from "../notices";
import { spellOutPastesInBoxes } from "../paste/paste";
import { themeButton } from "../theme";
import { topBar } from "../top-bar";
import { wasBegunHere } from "../urls";
import { FEATURES } from "./features";
import { FieldUndo, type SetField } from "./field-undo";
import { waitForFirstLoad } from "./first-load";
import { memberOf } from "./member";
import { SaveIndicator } from "./save-indicator";
import { SidePanel } from "./side-panel";
import { StatusLine } from "./status-line";
import { storyHeader } from "./story-header";
import { toolbar } from "./toolbar";

const TITLE_LENGTH = 300;

/** Lays out one story's page and its three editors. `FEATURES` does the rest. */
export async function showStory(laptop: Laptop, story: Story): Promise<SectionViews> {
  const member = memberOf(laptop, story.id);
  const readOnly = !member.mayWrite;
  const [notices, panel, status] = [new Notices(), new SidePanel(), new StatusLine(laptop, story)];
  const listener = editNotices(notices);
  const { onRefused } = listener;
  spellOutPastesInBoxes(listener.onDoubt);
  const undoOrder = new UndoOrder(story, () => views, notices);
  const { setField } = new FieldUndo(story, undoOrder, member.user);
  const setIfAllowed: SetField = (name, value) => {
    notices.set("refused embargo", undefined);
    if (name === "embargo" && !laptop.isEditor && isShortened(story.field(name), value))
      notices.tell(
        "refused embargo",
        "Only an editor can shorten or clear an embargo.",
        "It stays as it was.",
      );
    else setField(name, value);
  };
  const hosts = {
    headline: element("div", { class: "section" }),
    note: element("div", { class: "section" }),
  };
  const places = {
    tools: element("div", { class: "tools" }),
    sheet: element("div", { class: "sheet" }, element("p", { class: "opening" }, "Opening…")),
    header: storyHeader(laptop, story, setIfAllowed, readOnly, hosts, onRefused, undoOrder),
    formatBar: element("div", { class: "format-bar", role: "group", "aria-label": "Formatting" }),
    foot: status.element,
  };
  const title = element("h1", { class: "unseen" });
  const bar = topBar(...new SaveIndicator(laptop, story).elements, places.tools);
  const main = element("main", {}, title, places.sheet, notices.element);
  document.body.replaceChildren(
    bar,
    element("div", { class: "workspace" }, main, panel.element),
    places.foot,
  );
  const page = { laptop, story, member, notices, panel, undoOrder, setField, places, onRefused };
  const features = FEATURES.map((feature) => feature({ ...page, views: () => views }));

  if (!wasBegunHere(story.id)) await waitForFirstLoad(laptop, story);
  keepNamed(story, title);
  fill(places.sheet, places.header, places.formatBar);
  const optionsFor = (text: Story): EditorOptions => ({
    ...listener,
    readOnly,
    extensions: [
      features.map((each) => each.extensionFor?.(text) ?? []),
      text === story ? status.extension : [],
    ],
  });
  const [headline, note] = [story.section("headline"), story.section("note")];
  const body = mountEditor(places.sheet, story, optionsFor(story));
  const views: SectionViews = {
    body,
    headline: mountHeadline(hosts.headline, headline, optionsFor(headline), () => body.focus()),
    note: mountNote(hosts.note, note, optionsFor(note)),
  };
  const tools = features.map((each) => each.onMounted?.(views));
  fill(places.tools, ...toolbar(Object.assign({ theme: themeButton() }, ...tools)));
  bar.prepend(button({ class: "button skip" }, () => body.focus(), "Skip to the text"));
  body.focus();
  return views;
}

function editNotices(notices: Notices): Omit<EditorOptions, "readOnly" | "extensions"> {
  const alarm = { alarm: true };
  return {
    onRefused: (why) => notices.tell("edit", "That edit was not made.", why, alarm),
    onDoubt: (why) => notices.addAlarm("edit", "Check what you pasted against its source.", why),
    onSpared: (what, why) => notices.tell("edit", what, why),
  };
}

function keepNamed(story: Story, heading: HTMLElement): void {
  const name = () => {
    say(
      heading,
      story.field("headline").slice(0, TITLE_LENGTH).toWellFormed() ||
        story.field("slug") ||
        story.id,
    );
    document.title = `${heading.textContent} · Quillhouse`;
  };
  story.onFields(name);
  name();
}
