import type { Story } from "../../laptop";
import { knownByText } from "./sent-words";
import type { ItemHistory, SignOffHistory } from "./sign-off-history";
import { Erased } from "./sign-offs";

/** A flash waits no longer than this. The rest go on arriving, for the next dialog. */
const TIMEOUT_MILLIS = 2_000;
const AT_ONCE = 4;

const fetched = new WeakMap<SignOffHistory, Map<string, string>>();

/**
 * By the ids of their sign-offs, the texts that `SentWords` needs and that of a `replaced` excerpt, or those that came in time.
 * A killed story may have gone out hundreds of times, so of its versions each line is kept in only one.
 */
export async function fetchSentTexts(
  story: Story,
  history: SignOffHistory,
  replaced: ItemHistory | undefined,
): Promise<ReadonlyMap<string, string>> {
  const texts = fetched.get(history) ?? new Map<string, string>();
  fetched.set(history, texts);
  const needed = (history.items ?? []).flatMap((item) => {
    const signOffs = knownByText(story, item);
    return signOffs.map(({ id }, age) => ({
      id,
      age,
      killed: item.state === "killed" && signOffs,
    }));
  });
  const wanted = [
    ...(replaced?.lastWords.excerpt ? [{ id: replaced.lastWords.id, killed: false as const }] : []),
    ...needed.sort((a, b) => a.age - b.age),
  ].values();
  const fetchSome = async () => {
    for (const { id, killed } of wanted) {
      if (texts.has(id)) continue;
      try {
        const text = await history.signOffs.text(id);
        if (texts.has(id)) continue;
        texts.set(
          id,
          killed
            ? newLines(
                text,
                killed.map((it) => texts.get(it.id) ?? ""),
              )
            : text,
        );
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

function newLines(text: string, known: readonly string[]): string {
  const lines = new Set(known.flatMap((it) => it.split("\n")));
  return text
    .split("\n")
    .filter((line) => !lines.has(line))
    .join("\n");
}
