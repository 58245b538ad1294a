import type { Extension } from "@codemirror/state";
import type { Laptop, Story } from "../../laptop";
import type { SectionViews } from "../editor/editor";
import type { UndoOrder } from "../editor/undo-order";
import type { Notices } from "../notices";
import type { SetField } from "./field-undo";
import type { Member } from "./member";
import type { SidePanel } from "./side-panel";
import type { Tools } from "./toolbar";

/** What a story's page gives each of its features. */
export interface StoryPage {
  readonly laptop: Laptop;
  readonly story: Story;
  readonly member: Member;
  readonly notices: Notices;
  readonly panel: SidePanel;
  readonly undoOrder: UndoOrder;
  readonly setField: SetField;
  readonly places: Readonly<
    Record<"tools" | "sheet" | "header" | "formatBar" | "foot", HTMLElement>
  >;
  /** Not to be called before the editors are mounted. */
  views(): SectionViews;
  /** Tells the user why an edit was not made. */
  onRefused(reason: string): void;
}

/** One thing that the page does. It is set up before the story has loaded. */
export type Feature = (page: StoryPage) => {
  /** What it adds to the editor of the body, the headline or the note. */
  extensionFor?(text: Story): Extension;
  /** The story has loaded, and its editors are there. Returns any buttons for the top bar. */
  onMounted?(views: SectionViews): Tools | undefined;
};
