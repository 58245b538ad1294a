import { isolateHistory } from "@codemirror/commands";
import { type ChangeDesc, type Extension, Text } from "@codemirror/state";
import { EditorView, keymap, runScopeHandlers, showPanel } from "@codemirror/view";
import type { Section, Story } from "../../laptop";
import type { SectionViews } from "../editor/editor";
import { divertedChanges, editTogether, wantedText } from "../editor/joint-edit";
import { vetoOn } from "../editor/story-binding";
import { redraw } from "../editor/unreported-selection";
import { say } from "../element";
import { figure, listed, quoted } from "../format";
import { FindPanel } from "./find-panel";
import { MatchCount, matchesInWords } from "./match-count";
import { matchHighlights, setQuery, shownQuery } from "./match-highlights";
import type { Match, Query } from "./query";

/** From the top of the page. */
const SEARCHED: readonly Section[] = ["headline", "note", "body"];
/** A reporter who shares a name with the story's subject must keep it, so these are only pointed out. */
const MENTIONED = ["slug", "byline", "dateline"] as const;
/** A longer selection is not taken for the words to find. */
const MAX_ADOPTED_LENGTH = 100;

/** Find and replace, over a story's headline, note and body. */
export class Find {
  readonly #story: Story;
  readonly #views: () => SectionViews;
  readonly #panel: FindPanel;
  readonly #count = new MatchCount((words) => say(this.#panel.counter, words));
  /** Null while the bar is closed. */
  #query: Query | null = null;
  /** The text whose selection the next step starts from. */
  #section: Section = "body";
  /** What Replace all did, until the user does something else. */
  #outcome = "";
  /** Undo then takes that back, and not the typing in the box that has the focus. */
  #hasJustReplaced = false;

  /** @param views is not called before the editors are mounted */
  constructor(story: Story, readOnly: boolean, views: () => SectionViews) {
    this.#story = story;
    this.#views = views;
    this.#panel = new FindPanel(readOnly, {
      onQuery: () => this.#ask(this.#panel.readQuery()),
      step: (direction) => this.#step(direction),
      replace: () => this.#replace(),
      replaceAll: () => this.#replaceAll(),
      close: () => this.#close(),
    });
    this.#panel.element.addEventListener("keydown", (event) => {
      const scopes = this.#hasJustReplaced ? ["find", "page"] : ["find"];
      if (scopes.some((scope) => runScopeHandlers(views().body, event, scope)))
        event.preventDefault();
    });
    this.#panel.element.addEventListener("input", () => {
      this.#hasJustReplaced = false;
    });
    story.onFields(() => this.#showRemark());
  }

  extensionFor(section: Section): Extension {
    const createPanel = () => ({ dom: this.#panel.element, top: true });
    const scope = "editor find";
    const step = { run: () => this.#step(1), shift: () => this.#step(-1), scope };
    return [
      matchHighlights,
      section === "body" ? showPanel.from(shownQuery, (query) => query && createPanel) : [],
      keymap.of([
        { key: "Mod-f", run: () => this.open(), scope },
        { key: "Mod-g", ...step },
        { key: "F3", ...step },
        { key: "Escape", run: () => this.#close(), scope },
      ]),
      EditorView.domEventObservers({
        focus: () => {
          this.#section = section;
        },
      }),
      EditorView.updateListener.of(({ docChanged, selectionSet, transactions }) => {
        if (transactions.some((each) => each.isUserEvent("undo"))) this.#showRemark("");
        if (docChanged || selectionSet) this.#recount();
      }),
    ];
  }

  /** Opens the bar, with the selected words if there are any. */
  open(): true {
    const { words } = this.#panel;
    const { from, to } = this.#view.state.selection.main;
    const selected = to - from > MAX_ADOPTED_LENGTH ? "" : this.#view.state.sliceDoc(from, to);
    if (selected !== "" && !this.#query?.isAllOf(selected)) words.value = selected;
    this.#ask(this.#panel.readQuery());
    words.focus();
    words.select();
    return true;
  }

  get #view(): EditorView {
    return this.#views()[this.#section];
  }

  #close(): boolean {
    if (!this.#query) return false;
    this.#view.focus();
    this.#ask(null);
    this.#count.stop();
    return true;
  }

  #ask(query: Query | null): void {
    this.#query = query;
    for (const view of Object.values(this.#views())) redraw(view, { effects: setQuery.of(query) });
    this.#showRemark("");
    this.#recount();
  }

  #recount(): void {
    if (!this.#query) return;
    const { empty, from } = this.#view.state.selection.main;
    this.#count.follow({
      query: this.#query,
      docs: SEARCHED.map((section) => this.#views()[section].state.doc),
      selected: empty ? undefined : { doc: SEARCHED.indexOf(this.#section), from },
    });
  }

  #showRemark(outcome = this.#outcome): void {
    this.#outcome = outcome;
    const fields = MENTIONED.filter(
      (name) => this.#query?.matches(Text.of([this.#story.field(name)])).next().value,
    );
    const elsewhere =
      fields.length > 0 ? `Also in the ${listed(fields)}, which Replace leaves.` : "";
    say(this.#panel.remark, `${outcome} ${elsewhere}`.trim());
  }

  /** Selects the nearest match: in the rest of this text, in the others, or else round again. */
  #step(direction: 1 | -1): true {
    const query = this.#query ?? this.#panel.readQuery();
    if (query.isEmpty) return this.open();
    const { hasFocus, state } = this.#view;
    const start = SEARCHED.indexOf(this.#section);
    for (let turn = 0; turn <= SEARCHED.length; turn++) {
      const section = SEARCHED.at((start + direction * turn) % SEARCHED.length) as Section;
      const view = this.#views()[section];
      const { doc } = view.state;
      const { from, to } = turn === 0 ? state.selection.main : { from: doc.length, to: 0 };
      const match = direction > 0 ? query.matches(doc, to).next().value : query.last(doc, 0, from);
      if (!match) continue;
      this.#section = section;
      if (hasFocus) view.focus();
      view.dispatch({
        selection: { anchor: match.from, head: match.to },
        effects: EditorView.scrollIntoView(match.from, { y: "center" }),
        userEvent: "select.search",
      });
      break;
    }
    if (this.#panel.words.matches(":focus")) this.#panel.words.select();
    return true;
  }

  /** Replaces the match that is selected, if one is, and selects the next. */
  #replace(): void {
    const { state } = this.#view;
    const { from, to } = state.selection.main;
    const isMatch = this.#query?.matches(state.doc, from, to).next().value?.to === to;
    const found = isMatch ? state.sliceDoc(from, to) : "";
    if (this.#query?.isAllOf(found)) {
      const words = this.#query.replacementOf(found, this.#panel.replacement.value);
      this.#view.dispatch(state.replaceSelection(words), { userEvent: "input.replace" });
      this.#hasJustReplaced = true;
    }
    this.#step(1);
  }

  /** The user does not see each match, so only those that look like the words are changed. */
  #replaceAll(): void {
    const query = this.#query;
    if (!query || query.isEmpty) return;
    const insert = this.#panel.replacement.value;
    const unlike: string[] = [];
    let [replaced, barred] = [0, 0];
    const refusal = editTogether(this.#story, this.#views(), ({ state }, section) => {
      const wanted = state.facet(wantedText)[0]?.(state);
      const { doc, styles } = wanted ?? { doc: state.doc, styles: this.#story.formatting };
      const isRaised = ({ from, to }: Match) =>
        section === "body" &&
        styles.inlineSpans(from, to).some(({ style }) => style === "superscript");
      const changes = [...query.matches(doc)].flatMap((match) => {
        const found = doc.sliceString(match.from, match.to);
        if (query.looksLike(found) && !isRaised(match))
          return { ...match, insert: query.replacementOf(found, insert) };
        unlike.push(found);
        return [];
      });
      const annotations = isolateHistory.of("full");
      const transaction =
        wanted?.replaceAll(changes) ??
        state.update({ changes, annotations, userEvent: "input.replace.all" });
      if (transaction.docChanged && vetoOn(state)) {
        barred += changes.length;
        return state.update({});
      }
      replaced += countChanged(
        changes,
        transaction.annotation(divertedChanges) ?? transaction.changes,
      );
      return transaction;
    });
    this.#hasJustReplaced ||= replaced > 0;
    const left =
      unlike.length > 0
        ? ` Left ${figure(unlike.length)} written differently, such as ${quoted(unlike[0] ?? "")}.`
        : "";
    const done = vetoOn(this.#views().body.state) ? "Suggested changing" : "Replaced";
    const outside =
      barred > 0 ? ` Left ${figure(barred)} outside the body, since Suggest is on.` : "";
    this.#showRemark(refusal ?? `${done} ${matchesInWords(replaced)}.${left}${outside}`);
  }
}

/** How many of these matches a change replaces. It leaves those that a colleague has just changed. */
function countChanged(matches: Match[], changes: ChangeDesc): number {
  const changed: Match[] = [];
  changes.iterChangedRanges((from, to) => changed.push({ from, to }));
  let next = 0;
  return matches.filter(({ from, to }) => {
    while ((changed[next]?.to ?? Infinity) < to) next++;
    return (changed[next]?.from ?? Infinity) <= from;
  }).length;
}
