import { Prec } from "@codemirror/state";
import { mayBeLanguage } from "../../laptop";
import { accessButton } from "../access/access-dialog";
import { closeIfDenied } from "../access/denied-story";
import { warnOfLimitedReach } from "../access/limited-reach";
import { CommentsPane } from "../comments/comments-pane";
import { authorship, colourByAuthor, colouredByAuthor } from "../editor/authorship";
import { onEditAttempt } from "../editor/edit-attempts";
import { remoteCarets } from "../editor/remote-carets";
import { element } from "../element";
import { Find } from "../find/find";
import { FormatBar } from "../formatting/format-bar";
import { iconButton } from "../icons";
import { keepButton, noteWhileLive } from "../offline/keep-button";
import { reportLargeDeletes } from "../review/large-deletes";
import { Review } from "../review/review";
import { SignOffPane } from "../sign-off/sign-off-pane";
import { repeatable } from "../single-press";
import { Suggesting } from "../suggestions/suggesting";
import { followIfArchived } from "./archived-story";
import { warnIfNew, warnUntilFetched } from "./blank-story";
import { caretAboveNotices } from "./caret-above-notices";
import { download } from "./download";
import type { Feature } from "./feature";
import { Following } from "./following";
import { reportOverruledEmbargo } from "./overruled-embargo";
import { copyLinkButton, followPassageLink } from "./passage-link";
import { PeoplePane } from "./people-pane";
import { printWhole } from "./print";
import { keepReadingPosition } from "./reading-position";
import { routingButton } from "./routing-dialog";
import { StateControls } from "./state-controls";
import { guardUnsavedWork } from "./unsaved-work";

const warnings: Feature = ({ laptop, story, member, notices }) => {
  guardUnsavedWork(laptop, story, notices);
  followIfArchived(story, notices);
  return {
    extensionFor: (text) => (text === story ? caretAboveNotices(notices.element) : []),
    onMounted() {
      warnUntilFetched(story, notices);
      warnIfNew(story, !member.mayWrite, notices);
      if (!laptop.isEditor) reportOverruledEmbargo(member.user, story, notices);
    },
  };
};

/** For spelling and screen readers. The editors inherit it, so no key pays for it. */
const language: Feature = ({ story }) => ({
  onMounted(views) {
    let marked = "";
    const mark = () => {
      const tag = story.field("language");
      if (tag === marked) return;
      marked = tag;
      for (const { dom } of Object.values(views)) dom.lang = (mayBeLanguage(tag) && tag) || "en";
    };
    story.onFields(mark);
    mark();
  },
});

const deskAndAccess: Feature = ({ laptop, story, member, notices, places, onRefused }) => {
  closeIfDenied(story, places.sheet, notices, ["editor", "admin"].includes(laptop.role));
  const buttons = [routingButton(story, !member.mayWrite), accessButton(laptop, story, member)];
  places.header.append(element("div", { class: "routing" }, ...buttons));
  const whyNot =
    laptop.role === "reader"
      ? "Your role is reader. Ask an operator for one that may write."
      : "You may only read this story. Ask somebody who manages it.";
  return {
    onMounted(views) {
      warnOfLimitedReach(member.user, story, notices);
      for (const { contentDOM } of member.mayWrite ? [] : Object.values(views))
        onEditAttempt(contentDOM, () => onRefused(whyNot));
    },
  };
};

const commentsAndSuggestions: Feature = (page) => {
  const { story, member, undoOrder, onRefused } = page;
  const comments = new CommentsPane(member, story, page.panel, page.notices);
  const suggesting = new Suggesting(story, {
    user: member.user,
    editor: () => page.views().body,
    undoOrder,
    onRefused,
    onNews: (title, detail) => page.notices.tell("suggestion", title, detail, { alarm: true }),
    onWritten: (unfinished) => comments.onSuggested(unfinished),
  });
  suggesting.guardFields(page.places.header);
  return {
    extensionFor: (text) =>
      text === story ? [suggesting.extension, Prec.low(comments.extension)] : suggesting.guard,
    onMounted() {
      if (member.mayWrite) page.places.formatBar.append(...suggesting.elements);
      return { comments: comments.opener };
    },
  };
};

const colleagues: Feature = ({ story, member, notices, panel }) => ({
  extensionFor: (text) => [remoteCarets(text), authorship(text)],
  onMounted(views) {
    const people = new PeoplePane(member.user, story, views, new Following(story, views, notices));
    panel.add(people);
    const authors = iconButton("authors", "Colour by author", () => {
      const on = !views.body.state.field(colouredByAuthor);
      for (const each of Object.values(views)) each.dispatch({ effects: colourByAuthor.of(on) });
      authors.ariaPressed = String(on);
    });
    authors.ariaPressed = "false";
    return { people: people.opener, authors };
  },
});

const reviewAndWire: Feature = (page) => {
  const { laptop, story, member, notices, panel, places, setField, undoOrder } = page;
  const review = new Review(member, story, places.header, notices, panel, () =>
    undoOrder.refusesChange(),
  );
  return {
    extensionFor: (text) => review.extensionFor(text.sectionName),
    onMounted(views) {
      const wire = new SignOffPane(laptop, { story, views, setField, review }, notices);
      panel.add(wire);
      panel.addShortcut(wire, "Enter");
      places.tools.before(wire.tags);
      places.foot.prepend(wire.narrowTags);
      const state = new StateControls(laptop, story, wire.history, notices, member.mayWrite);
      places.header.prepend(state.element);
      return { review: review.opener, wire: wire.opener };
    },
  };
};

const findAndReplace: Feature = ({ story, member, views }) => {
  const find = new Find(story, !member.mayWrite, views);
  return {
    extensionFor: (text) => find.extensionFor(text.sectionName),
    onMounted: () => ({ find: iconButton("find", "Find and replace", () => find.open()) }),
  };
};

const undo: Feature = ({ member, undoOrder, places }) => ({
  extensionFor: (text) => undoOrder.extensionFor(text),
  onMounted() {
    undoOrder.listenOnPage(places.header);
    if (!member.mayWrite) return undefined;
    return {
      undo: repeatable(iconButton("undo", "Undo my last edit", () => undoOrder.reverse("undo"))),
      redo: repeatable(iconButton("redo", "Redo", () => undoOrder.reverse("redo"))),
    };
  },
});

const formatting: Feature = ({ story, member, places, views, onRefused }) => ({
  extensionFor: (text) =>
    text === story
      ? new FormatBar(places.formatBar, story, !member.mayWrite, () => views().body, onRefused)
          .extension
      : [],
});

/** A script of its own, which the first screen does not wait for. It is fetched at once, while there is a network. */
const historyScript = import("../history/history-dialog").catch(console.warn);

const pastVersions: Feature = ({ story, member, notices }) => ({
  onMounted(views) {
    const open = async () => {
      const script = await historyScript;
      if (script) script.showHistory(story, views);
      else notices.tell("history", "History did not load.", "Load the page again.");
    };
    reportLargeDeletes(member.user, story, notices, open);
    return { history: iconButton("history", "History", open) };
  },
});

const ownCopies: Feature = ({ story, member, places }) => ({
  onMounted() {
    printWhole(story);
    places.foot.append(keepButton(story.id));
    noteWhileLive(member.user, story);
    return { download: iconButton("download", "Download a copy", () => download(story)) };
  },
});

const placeInStory: Feature = ({ story, notices }) => ({
  onMounted({ body }) {
    keepReadingPosition(story, body);
    followPassageLink(story, body, notices);
    return { link: copyLinkButton(story, body, notices) };
  },
});

/** An earlier one's keys come first, and its transaction filters last. Suggesting's must be the last. */
export const FEATURES: readonly Feature[] = [
  language,
  warnings,
  deskAndAccess,
  commentsAndSuggestions,
  colleagues,
  reviewAndWire,
  findAndReplace,
  undo,
  formatting,
  pastVersions,
  ownCopies,
  placeInStory,
];
