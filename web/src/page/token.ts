import { onRememberedElsewhere, recall, remember } from "./preferences";

/** The token in a sign-in link, or the token itself if that is what was given. */
export function tokenIn(text: string): string | undefined {
  return /(?:^|#token=)([\w-]+\.[\w-]+\.[\w-]+)$/.exec(text.trim())?.[1];
}

/** Moves a token from the address bar into storage, so that it is not copied with the address. */
function takeFromAddress(): string | undefined {
  const token = tokenIn(location.hash);
  if (token !== undefined) {
    keepToken(token);
    history.replaceState(null, "", location.pathname + location.search);
  }
  return token;
}

export function currentToken(): string | undefined {
  return takeFromAddress() ?? recall("token");
}

export function keepToken(token: string): void {
  remember("token", token);
}

export function signOut(): void {
  remember("token", undefined);
  location.reload();
}

/** Hears of a sign-in link followed in this tab or another. */
export function onNewToken(listener: (token: string) => void): void {
  onRememberedElsewhere("token", listener);
  addEventListener("hashchange", () => {
    const token = takeFromAddress();
    if (token !== undefined) listener(token);
  });
}
