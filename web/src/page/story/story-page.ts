import type { Extension } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import type { Laptop, Story } from "../../laptop";
import { isShortened } from "../../laptop";
import { accessButton } from "../access/access-dialog";
import { closeIfDenied } from "../access/denied-story";
import { CommentsPane } from "../comments/comments-pane";
import { authorship } from "../editor/authorship";
import { type EditorOptions, mountEditor, type SectionViews } from "../editor/editor";
import { mountHeadline, mountNote } from "../editor/headline-and-note";
import { remoteCarets } from "../editor/remote-carets";
import { UndoOrder } from "../editor/undo-order";
import { button, element, fill, say } from "../element";
import { Find } from "../find/find";
import { sentence } from "../format";
import { FormatBar } from "../formatting/format-bar";
import { showHistory } from "../history/history-dialog";
import { iconButton } from "../icons";
import { reportLaptopTrouble, whereEditsWait } from "../laptop-notices";
import { Notices } from "../notices";
import { keepButton, noteWhileLive } from "../offline/keep-button";
import { spellOutPastesInBoxes } from "../paste/paste";
import { reportLargeDeletes } from "../review/large-deletes";
import { Review } from "../review/review";
import { SignOffPane } from "../sign-off/sign-off-pane";
import { Suggesting } from "../suggestions/suggesting";
import { topBar } from "../top-bar";
import { wasBegunHere } from "../urls";
import { followIfArchived } from "./archived-story";
import { download } from "./download";
import { FieldUndo } from "./field-undo";
import { waitForFirstLoad } from "./first-load";
import { Following } from "./following";
import { copyLinkButton, followPassageLink } from "./passage-link";
import { PeoplePane } from "./people-pane";
import { printWhole } from "./print";
import { keepReadingPosition } from "./reading-position";
import { askToSetAside } from "./refused-edits-dialog";
import { reportRestoredCluster } from "./restored-cluster";
import { routingButton } from "./routing-dialog";
import { SaveIndicator } from "./save-indicator";
import { SidePanel } from "./side-panel";
import { StateControls } from "./state-controls";
import { StatusLine } from "./status-line";
import { stopTyping, watchStorageLag } from "./storage-lag";
import { storyHeader } from "./story-header";
import { toolbar } from "./toolbar";

const TITLE_LENGTH = 300;

/** Lays out one story's page, and connects its parts to each other. */
export async function showStory(laptop: Laptop, story: Story): Promise<SectionViews> {
  const readOnly = laptop.role === "reader";
  const notices = new Notices();
  const panel = new SidePanel();
  const status = new StatusLine(laptop, story);
  const hosts = {
    headline: element("div", { class: "section" }),
    note: element("div", { class: "section" }),
  };
  const onRefused = (detail: string) =>
    notices.set("edit", {
      alarm: true,
      title: "That edit was not made.",
      detail,
      actions: { Dismiss: () => notices.set("edit", undefined) },
    });
  const onDoubt = (detail: string) =>
    notices.set("edit", {
      alarm: true,
      title: "Check what you pasted against its source.",
      detail,
      actions: { Dismiss: () => notices.set("edit", undefined) },
    });
  spellOutPastesInBoxes(onDoubt);
  const find = new Find(story, readOnly, () => views);
  const undoOrder = new UndoOrder(story, () => views);
  const { setField } = new FieldUndo(story, undoOrder);
  const setIfAllowed: typeof setField = (name, value) => {
    const isRefused =
      name === "embargo" && !laptop.isEditor && isShortened(story.field(name), value);
    const title = "Only an editor can shorten or clear an embargo.";
    const actions = { Dismiss: () => notices.set("embargo", undefined) };
    notices.set(
      "embargo",
      isRefused ? { alarm: false, title, detail: "It stays as it was.", actions } : undefined,
    );
    if (!isRefused) setField(name, value);
  };
  const header = storyHeader(laptop.user, story, setIfAllowed, readOnly, hosts, onRefused);
  const review = new Review(laptop, story, header, notices, panel);
  const comments = new CommentsPane(laptop, story, panel, notices);
  const suggesting = new Suggesting(story, {
    user: laptop.user,
    editor: () => view,
    undoOrder,
    onRefused,
    onWritten: (unfinished) => comments.onSuggested(unfinished),
  });
  const title = element("h1", { class: "unseen" });
  const tools = element("div", { class: "tools" });
  const sheet = element("div", { class: "sheet" }, element("p", { class: "opening" }, "Opening…"));
  const skip = button({ class: "button skip" }, () => view.focus(), "Skip to the text");
  const bar = topBar(...new SaveIndicator(laptop, story).elements, tools);
  const main = element("main", {}, title, sheet, notices.element);
  document.body.replaceChildren(
    bar,
    element("div", { class: "workspace" }, main, panel.element),
    status.element,
  );
  guardUnsavedWork(laptop, story, notices);
  followIfArchived(story, notices);
  closeIfDenied(story, sheet, notices);
  header.append(
    element(
      "div",
      { class: "routing" },
      routingButton(story, readOnly),
      accessButton(laptop, story),
    ),
  );

  if (!wasBegunHere(story.id)) await waitForFirstLoad(laptop, story);
  keepNamed(story, title);
  warnUntilFetched(story, notices);
  warnIfNew(story, readOnly, notices);
  printWhole(story);
  const formatBar = new FormatBar(story, readOnly, () => view);
  if (!readOnly) formatBar.element.append(...suggesting.elements);
  fill(sheet, header, formatBar.element);
  const optionsFor = (text: Story, ...extensions: Extension[]): EditorOptions => ({
    readOnly,
    extensions: [
      text === story ? suggesting.extension : suggesting.guard,
      remoteCarets(text),
      authorship(text),
      review.extensionFor(text.sectionName),
      find.extensionFor(text.sectionName),
      undoOrder.extension,
      extensions,
    ],
    onRefused,
    onDoubt,
    onSpared: () =>
      notices.set("edit", {
        alarm: false,
        title: "Some words were kept.",
        detail: "They were too new to be part of your selection. Read the passage again.",
        actions: { Dismiss: () => notices.set("edit", undefined) },
      }),
  });
  const [headline, note] = [story.section("headline"), story.section("note")];
  const view: EditorView = mountEditor(
    sheet,
    story,
    optionsFor(story, formatBar.extension, comments.extension, status.extension),
  );
  const views: SectionViews = {
    body: view,
    headline: mountHeadline(hosts.headline, headline, optionsFor(headline), () => view.focus()),
    note: mountNote(hosts.note, note, optionsFor(note)),
  };
  undoOrder.listenOnPage(header);
  if (readOnly)
    view.contentDOM.addEventListener("beforeinput", () =>
      onRefused("Your role is reader. Ask an operator for one that may write."),
    );
  const people = new PeoplePane(laptop.user, story, views, new Following(story, views, notices));
  panel.add(people);
  const signOffPane = new SignOffPane(laptop, { story, views, setField, review }, notices);
  tools.before(signOffPane.tags);
  status.element.prepend(signOffPane.narrowTags);
  status.element.append(keepButton(story.id));
  noteWhileLive(laptop.user, story);
  panel.add(signOffPane);
  header.prepend(new StateControls(laptop, story, signOffPane.history, notices).element);
  const openHistory = () => showHistory(story, views);
  reportLargeDeletes(laptop.user, story, notices, openHistory);
  const history = iconButton("history", "History", openHistory);
  fill(
    tools,
    // First, since the bar is set from the right: so a new face moves no other button.
    people.opener,
    ...toolbar(story, views, find, undoOrder),
    history,
    comments.opener,
    review.opener,
    signOffPane.opener,
  );
  history.before(copyLinkButton(story, view, notices));
  bar.prepend(skip);
  panel.addShortcut(signOffPane, "Enter");
  keepReadingPosition(story, view);
  followPassageLink(story, view, notices);
  view.focus();
  return views;
}

/** A story that has yet to arrive looks just like one that nobody has written. */
function warnUntilFetched(story: Story, notices: Notices): void {
  if (!story.isBlank || story.live || wasBegunHere(story.id)) return;
  const dismiss = () => notices.set("unfetched", undefined);
  notices.set("unfetched", {
    alarm: false,
    title: "This story is not on this laptop yet.",
    detail: "You can write in it. What others have written will come when you are connected.",
    actions: { Dismiss: dismiss },
  });
  story.onStatus(() => story.live && dismiss());
}

/** A mistyped id looks just like a new story. */
function warnIfNew(story: Story, readOnly: boolean, notices: Notices): void {
  if (!story.isBlank || wasBegunHere(story.id)) return;
  const notice = {
    alarm: false,
    title: `There is no story “${story.id}”.`,
    detail: readOnly ? "Check the address." : "Check the address, or start writing to make it.",
    actions: { "Look on the desk": () => location.assign("/") },
  };
  const show = () => {
    if (!story.isBlank) {
      notices.set("new", undefined);
      for (const stop of stops) stop();
    } else if (story.live) {
      // It then stays, so that its button keeps the focus while the laptop moves to another node.
      notices.set("new", notice);
    }
  };
  const stops = [story.onStatus(show), story.onFields(show), story.onChange(show)];
  show();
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

function guardUnsavedWork(laptop: Laptop, story: Story, notices: Notices): void {
  const rescue = { "Download a copy": () => download(story) };
  reportLaptopTrouble(laptop, notices, rescue, () => story.isSetAside);
  reportRestoredCluster(story, notices);
  story.onStatus(() => {
    if (story.isSetAside && story.unstored === 0) location.reload();
  });
  const report = () => {
    const { refusal } = story;
    notices.set(
      "another-desk",
      story.isOfUnrelatedCluster
        ? {
            alarm: true,
            title: "This copy belongs to another desk.",
            detail: "Nothing of it is sent here. It stays on this laptop for its own desk.",
            actions: { ...rescue, "Open this desk’s story": () => location.reload() },
          }
        : undefined,
    );
    notices.set(
      "refusal",
      refusal?.retryable === false && story.unsaved > 0 && !story.isOfUnrelatedCluster
        ? {
            alarm: true,
            title: "The desk refused your edits.",
            detail: `${sentence(refusal.reason)} They stay ${whereEditsWait(laptop)}.`,
            actions: { ...rescue, "Set them aside…": () => askToSetAside(story, refusal.reason) },
          }
        : undefined,
    );
  };
  story.onStatus(report);
  laptop.onStatus(report);
  addEventListener("beforeunload", (event) => {
    if (story.unstored > 0) event.preventDefault();
  });
  watchStorageLag(laptop, story, stopTyping);
  // Everything is saved as it is typed; the habit should not bring up the browser's "Save page".
  addEventListener("keydown", (event) => {
    if (event.key === "s" && (event.ctrlKey || event.metaKey)) event.preventDefault();
  });
}
