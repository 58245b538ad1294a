import { Listeners } from "../laptop/listeners";
import { claimsOf } from "../laptop/token";
import { onRememberedElsewhere, recall, remember } from "./preferences";

const listeners = new Listeners();
/** Kept here too, for a browser whose storage does not work. */
let token = recall("token");

onRememberedElsewhere("token", (changed) => {
  token = changed;
  listeners.tell();
});

// A page restored from the back/forward cache has missed any storage events meanwhile.
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted || token === recall("token")) return;
  token = recall("token");
  listeners.tell();
});

/** The token in a sign-in link, or the token itself if that is what was given. */
export function tokenIn(text: string): string | undefined {
  return /(?:^|#token=)([\w-]+\.[\w-]+\.[\w-]+)$/.exec(text.trim())?.[1];
}

export function currentToken(): string | undefined {
  return token;
}

export function currentUser(): string | undefined {
  try {
    return token === undefined ? undefined : claimsOf(token).user;
  } catch {
    return undefined;
  }
}

/**
 * Signs every tab in, or with no token out. A token opens its user's stored stories, so it must be
 * one that a node has made or accepted.
 */
export function keepToken(accepted: string | undefined): void {
  token = accepted;
  remember("token", token);
  listeners.tell();
}

/** Calls `listener` on a sign-in or a sign-out, in this tab or another. */
export function onTokenChange(listener: () => void): void {
  listeners.add(listener);
}

/** Calls `listener` on a sign-in only. */
export function onNewToken(listener: (token: string) => void): void {
  onTokenChange(() => {
    if (token !== undefined) listener(token);
  });
}
