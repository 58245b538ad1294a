import { askCluster } from "./api";
import { element } from "./element";

/** One of the Media Topics that the operator has loaded. */
export interface Topic {
  code: string;
  name: string;
}

/** By name. There are none while the desk cannot be reached. */
export async function fetchTopics(): Promise<Topic[]> {
  const answer = await askCluster("/api/topics").catch(() => undefined);
  const topics: Topic[] = answer?.ok ? await answer.json().catch(() => []) : [];
  return topics.sort((a, b) => a.name.localeCompare(b.name));
}

export function topicOptions(topics: Topic[]): HTMLElement[] {
  return topics.map(({ code, name }) => element("option", { value: code }, name));
}
