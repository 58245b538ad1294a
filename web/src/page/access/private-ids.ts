/**
 * What starts the id of a story that only `user` may use, until it is given a list. Nodes have the same
 * rule in `PrivateIds`. Browsers have SHA-256 only over HTTPS and on localhost.
 */
export async function privatePrefixOf(user: string): Promise<string> {
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(user));
  return `private-${new DataView(hash).getBigUint64(0).toString(16).padStart(16, "0")}-`;
}

export function isPrivateId(id: string): boolean {
  return /^private-[0-9a-f]{16}-./.test(id);
}
