import { StateEffect } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import type { SignOffContext } from "./sign-off-dialog";
import type { SignOff } from "./sign-offs";
import { hasFields, VersionedText } from "./versioned-text";

/** Comparing is O(story), so it waits for a pause. Until then, any edit counts as a change. */
const PAUSE_MILLIS = 2_000;

/** Reports whether a story that went out whole reads otherwise than when it was last sent. */
export function watchUnsentChanges(
  { story, views, history }: SignOffContext,
  report: (hasAny: boolean) => void,
): void {
  let sent: SignOff | undefined;
  let isBodySame = true;
  let marks = 0;
  let pause: ReturnType<typeof setTimeout> | undefined;
  const show = () => report(sent !== undefined && !(isBodySame && hasFields(story, sent.fields)));
  const compareAfter = (millis: number, isSameMeanwhile: boolean) => {
    isBodySame = isSameMeanwhile;
    show();
    clearTimeout(pause);
    // A page on plain HTTP cannot hash.
    if (!sent || !isSecureContext) return;
    const mine = setTimeout(async () => {
      const { sha256, htmlSha256 } = await new VersionedText(story).words(0, story.length);
      if (pause !== mine) return;
      isBodySame = sha256 === sent?.words?.sha256 && htmlSha256 === sent.words.htmlSha256;
      show();
    }, millis);
    pause = mine;
  };
  history.onChange(() => {
    const item = history.items?.find(({ state }) => state !== "killed");
    const last =
      item?.keptIn && item.state === "released"
        ? item.signOffs.findLast((it) => it.words && !it.withdrawn && it.id !== item.latest)
        : item?.lastWords;
    const whole = last?.excerpt === null ? last : undefined;
    if (whole?.id === sent?.id) return;
    sent = whole;
    marks = story.formatting.count;
    compareAfter(0, true);
  });
  const onEdit = EditorView.updateListener.of(({ docChanged }) => {
    // Counting the marks reads them all, which a story that is opening should be spared.
    if (!sent) return;
    if (docChanged || story.formatting.count !== marks) compareAfter(PAUSE_MILLIS, false);
    marks = story.formatting.count;
  });
  views.body.dispatch({ effects: StateEffect.appendConfig.of(onEdit) });
  story.onFields(show);
}
