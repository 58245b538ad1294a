import { cluster, story, tokenOf } from "./fixtures";

export interface WireItem {
  uri: string;
  kind: string;
  text: string;
  fields: Record<string, string>;
  conflictsWith: string[];
}

/** What a customer with a wire token gets for this test's story, in the order of the revisions. */
export async function onTheWire(): Promise<WireItem[]> {
  const headers = { Authorization: `Bearer ${tokenOf("customer")}` };
  const get = (path: string) => fetch(`${cluster.node(2).url}/api/${path}`, { headers });
  const mine = new Map();
  for (let page = { cursor: "", more: true, items: [] }; page.more; ) {
    page = await (await get(`wire?cursor=${page.cursor}`)).json();
    for (const item of page.items as { id: string; story: string }[]) {
      if (item.story !== story) continue;
      const answer = await get(`stories/${story}/sign-offs/${item.id}/text`);
      const text = answer.status === 410 ? "(gone)" : await answer.text();
      mine.set(item.id, { ...item, text });
    }
  }
  return [...mine.values()].sort((a, b) => a.revision - b.revision);
}
