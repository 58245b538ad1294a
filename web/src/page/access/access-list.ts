import type { Story } from "../../laptop";
import { askCluster } from "../api";

export type List = Record<"users" | "groups", Record<string, string>>;
type Access = List & { restricted: boolean; yours: string; tag: string };

/** Reads or changes who may use a story. A failure's message is for the user. */
export async function request(
  story: Story,
  method: string,
  list?: List,
  tag?: string,
): Promise<Access> {
  const headers: HeadersInit = tag ? { "If-Match": tag } : {};
  const body = list ? JSON.stringify(list) : null;
  const answer = await askCluster(`/api/stories/${story.id}/access`, {
    method,
    body,
    headers,
  }).catch(() => {
    throw new Error("The desk did not answer. This needs a connection.");
  });
  const json = await answer.json();
  if (!answer.ok) throw new Error(json.detail);
  return { ...json, tag: answer.headers.get("ETag") };
}
