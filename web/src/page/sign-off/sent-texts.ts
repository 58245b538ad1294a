import type { Story } from "../../laptop";
import { isKnownByText } from "./sent-words";
import type { ItemHistory, SignOffHistory } from "./sign-off-history";
import { Erased } from "./sign-offs";

/** A flash waits no longer than this. The rest go on arriving, for the next dialog. */
const TIMEOUT_MILLIS = 2_000;
const AT_ONCE = 4;

const fetched = new WeakMap<SignOffHistory, Map<string, string>>();

/** By the ids of their sign-offs, the texts that `SentWords` needs and that of a `replaced` excerpt, or those that came in time. */
export async function fetchSentTexts(
  story: Story,
  history: SignOffHistory,
  replaced: ItemHistory | undefined,
): Promise<ReadonlyMap<string, string>> {
  const texts = fetched.get(history) ?? new Map<string, string>();
  fetched.set(history, texts);
  const wanted = [
    ...(replaced?.lastWords.excerpt ? [replaced] : []),
    ...(history.items ?? []).filter((item) => isKnownByText(story, item)),
  ]
    .map(({ lastWords }) => lastWords.id)
    .values();
  const fetchSome = async () => {
    for (const id of wanted) {
      if (texts.has(id)) continue;
      try {
        texts.set(id, await history.signOffs.text(id));
      } catch (failure) {
        if (!(failure instanceof Erased)) return;
        texts.set(id, "");
      }
    }
  };
  await Promise.race([
    Promise.all(Array.from({ length: AT_ONCE }, fetchSome)),
    new Promise((wake) => setTimeout(wake, TIMEOUT_MILLIS)),
  ]);
  return texts;
}
