import { type Story, spellId } from "../../laptop";
import { askCluster } from "../api";
import type { Wording } from "../comments/wordings";
import { versionName, waitUntilSynced } from "../saved-version";

const TIMEOUT_MILLIS = 30_000;

/**
 * Has a node make the change, so that it is made once. Resolves with why it was not, if it was not.
 * It asks even if the story is not live, which it is not whenever the laptop moves to another node.
 */
export async function accept(story: Story, { id }: Wording): Promise<string | undefined> {
  const body = JSON.stringify({ suggestion: spellId(id), version: versionName(story) });
  await waitUntilSynced(story);
  try {
    const answer = await askCluster(`/api/stories/${story.id}/acceptances`, {
      method: "POST",
      body,
      headers: { "Content-Type": "application/json" },
      signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    });
    return answer.ok ? undefined : (await answer.json()).detail;
  } catch {
    return "The desk did not answer. Accepting needs a connection, and it is safe to try again.";
  }
}
