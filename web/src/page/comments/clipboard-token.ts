/**
 * A cut or a copy puts a token on the clipboard, which names the characters that it took. So a paste
 * knows where its words came from, in any tab, and never has to guess that from how they read. A paste as
 * plain text gets no token, so it has that of this tab's last cut or copy if its text is exactly that.
 */
import { type EditorState, type Extension, Facet } from "@codemirror/state";
import { ViewPlugin } from "@codemirror/view";
import { type Id, parseId, type Story, spellId, type Version } from "../../laptop";
import { wantedText } from "../editor/joint-edit";
import { readSelection } from "../editor/unreported-selection";
import { type Origin, originsIn } from "../origins";

const TOKEN_TYPE = "application/x-quillhouse-token+json";

export interface Token {
  readonly origins: readonly Origin[];
  /** The suggestion that the cut became, if Suggest was on. */
  readonly suggestion?: Id | undefined;
  /** What the story had at the cut or the copy. A token of release 0.4.0 does not say. */
  readonly version?: Version | undefined;
}

/** Gives the token of the paste that is being handled. */
export const tokenOfEvent = Facet.define<() => Token | undefined>();

/** The token that came with the paste which is being handled, if it has one of this user and story. */
export function pastedToken(state: EditorState): Token | undefined {
  return state.facet(tokenOfEvent)[0]?.();
}

/**
 * For the body's editor.
 *
 * @param suggestionOfCut is asked just after a cut
 */
export function clipboardTokens(
  story: Story,
  user: string,
  suggestionOfCut: () => Id | undefined,
): Extension {
  const owner = `${story.id} ${user}`;
  let paste: ClipboardEvent | undefined;
  let last: { text: string; token: Token } | undefined;
  const listeners = ViewPlugin.define((view) => {
    const listening = new AbortController();
    const { signal } = listening;
    let origins: readonly Origin[] = [];
    const read = () => {
      readSelection(view);
      const { state } = view;
      const wanted = state.facet(wantedText)[0]?.(state);
      origins = wanted ? wanted.selectedOrigins() : originsIn(story, state.selection.main);
    };
    const write = ({ clipboardData, type }: ClipboardEvent) => {
      const text = clipboardData?.getData("text/plain");
      if (!clipboardData || !text) return;
      const suggestion = type === "cut" ? suggestionOfCut() : undefined;
      last = { text, token: { origins, suggestion, version: story.counts() } };
      clipboardData.setData(TOKEN_TYPE, spellToken(owner, last.token));
    };
    for (const type of ["copy", "cut"] as const) {
      // A cut has deleted the words by the time that it bubbles.
      view.dom.addEventListener(type, read, { capture: true, signal });
      view.dom.addEventListener(type, write, { signal });
    }
    const onPaste = (event: ClipboardEvent) => {
      paste = event;
    };
    view.dom.addEventListener("paste", onPaste, { capture: true, signal });
    return { destroy: () => listening.abort() };
  });
  const current = () => {
    const data = paste?.eventPhase === Event.NONE ? undefined : paste?.clipboardData;
    if (!data) return undefined;
    if (data.types.includes(TOKEN_TYPE)) return parseToken(owner, data.getData(TOKEN_TYPE));
    // Windows ends the clipboard's lines in its own way.
    return data.getData("text/plain").replaceAll("\r\n", "\n") === last?.text
      ? last.token
      : undefined;
  };
  return [listeners, tokenOfEvent.of(current)];
}

export function spellToken(owner: string, { origins, suggestion, version }: Token): string {
  return JSON.stringify({
    owner,
    origins: origins.map(({ first, text }) => (first ? [text, spellId(first)] : [text])),
    suggestion: suggestion && spellId(suggestion),
    version: version && [...version].map(([author, number]) => spellId({ author, number })),
  });
}

/** Any page can have written anything on the clipboard. */
export function parseToken(owner: string, spelled: string): Token | undefined {
  try {
    const json = JSON.parse(spelled);
    const idIn = (value: unknown) => (value === undefined ? undefined : parseId(value));
    const origins = (json.origins as unknown[][]).map(([text, first]) => {
      if (typeof text !== "string") throw new RangeError("not a text");
      return { first: idIn(first), text };
    });
    const counts = (json.version as unknown[] | undefined)?.map(parseId);
    const version = counts && new Map(counts.map(({ author, number }) => [author, number]));
    return json.owner === owner
      ? { origins, suggestion: idIn(json.suggestion), version }
      : undefined;
  } catch {
    return undefined;
  }
}
