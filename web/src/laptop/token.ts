import { ROLES, type Role } from "./protocol/reply";

/** A token's user and role, unverified. Only a node can verify them, but a laptop works offline. */
export function claimsOf(token: string): { user: string; role: Role } {
  const { user, role } = read(token);
  return { user, role: ROLES.find((known) => known === role) ?? "reporter" };
}

/** Whether the token is a wire customer's, which reads the feed and cannot connect a laptop. */
export function isForFeed(token: string): boolean {
  return read(token).role === "wire";
}

/** Names the cluster that made the token. A restored cluster has another name. */
export function issuerOf(token: string): string {
  return read(token).issuer;
}

function read(token: string): { user: string; role: unknown; issuer: string } {
  let claims: { sub?: unknown; role?: unknown; iss?: unknown } | undefined;
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    claims = JSON.parse(new TextDecoder().decode(bytes));
  } catch (cause) {
    throw new RangeError("the token cannot be read", { cause });
  }
  if (typeof claims?.sub !== "string" || !claims.sub)
    throw new RangeError("the token names no user");
  return { user: claims.sub, role: claims.role, issuer: String(claims.iss ?? "") };
}
