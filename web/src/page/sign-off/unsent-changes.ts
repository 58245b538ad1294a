import { StateEffect } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { areSameFields, sentFieldsOf } from "./sent-fields";
import type { SignOffContext } from "./sign-off-dialog";
import type { ItemHistory } from "./sign-off-history";
import type { SignOff } from "./sign-offs";
import { VersionedText } from "./versioned-text";

/** Comparing is O(story), so it waits for a pause. Until then, any edit counts as a change. */
const PAUSE_MILLIS = 2_000;

/** Reports whether a story that went out whole reads otherwise than when it was last sent. */
export function watchUnsentChanges(
  { story, views, history }: SignOffContext,
  report: (hasAny: boolean) => void,
): void {
  let sent: SignOff | undefined;
  let isBodySame = true;
  let fields = {};
  let marks = 0;
  let pause: ReturnType<typeof setTimeout> | undefined;
  const show = () =>
    report(sent !== undefined && !(isBodySame && areSameFields(fields, sent.fields)));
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
    const whole = history.items?.map(wordsInUse).find((words) => words?.excerpt === null);
    if (whole?.id === sent?.id) return;
    sent = whole;
    fields = sentFieldsOf(story);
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
  story.onFields(() => {
    if (sent) fields = sentFieldsOf(story);
    show();
  });
}

function wordsInUse(item: ItemHistory): SignOff | undefined {
  if (item.state === "killed") return undefined;
  return item.keptIn && item.state === "released"
    ? item.signOffs.findLast((it) => it.words && !it.withdrawn && it.id !== item.latest)
    : item.lastWords;
}
