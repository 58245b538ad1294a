/**
 * Signing in at the agency's OpenID Connect provider. This tab keeps the state and the PKCE
 * verifier in session storage. No node keeps anything, so it does not matter which one the load
 * balancer picks on the way back.
 */
import { recall, remember } from "./preferences";
import { isTokenDurable, keepToken, wasSignedOut } from "./token";

export const SIGN_IN_PATH = "/sign-in";

/** Instead of an address to go back to: this window was opened only to sign in. */
const CLOSE = "close";
const UNDER_WAY = "quillhouse.signing-in";
const SIGNING_OUT = "quillhouse.signing-out";
const SIGN_OUT_URL = "provider-sign-out";

/** What the provider is called, if the cluster has one and can be reached. */
export async function providerName(): Promise<string | undefined> {
  try {
    return (await (await fetch(`${SIGN_IN_PATH}/provider`)).json()).name ?? undefined;
  } catch {
    return undefined;
  }
}

/** Leaves this page for the provider's, and comes back to it. */
export function signInHere(): void {
  location.assign(
    `${SIGN_IN_PATH}?back=${encodeURIComponent(location.pathname + location.search)}`,
  );
}

/**
 * Signs in through a pop-up, so this page keeps its unsaved work. The token comes by local storage.
 */
export function signInInAnotherWindow(): void {
  open(`${SIGN_IN_PATH}?back=${CLOSE}`, "sign-in", "popup,width=520,height=680");
}

/** Has this tab end the provider's session too, once it has erased the user's stories and loaded again. */
export function planSignOutAtProvider(): void {
  const url = recall(SIGN_OUT_URL);
  remember(SIGN_OUT_URL, undefined);
  if (url !== undefined) sessionStorage.setItem(SIGNING_OUT, url);
}

/** It stays on this page if there is no network, or if the page has to warn that it is still signing out. */
export async function signOutAtProviderIfPlanned(): Promise<void> {
  const url = sessionStorage.getItem(SIGNING_OUT);
  sessionStorage.removeItem(SIGNING_OUT);
  if (url !== null && (await providerName()) && wasSignedOut() && isTokenDurable())
    location.assign(url);
}

/** What the page does at its sign-in address, both before the provider and after it. */
export async function passThroughSignIn(): Promise<void> {
  const query = new URLSearchParams(location.search);
  const kept = JSON.parse(sessionStorage.getItem(UNDER_WAY) ?? "{}");
  if (!query.has("state")) {
    // The provider may still have a session of the user who left.
    const { url, state, verifier } = await post(
      wasSignedOut() ? "begin?prompt=login" : "begin",
      {},
    );
    const back = query.get("back") ?? kept.back ?? "/";
    sessionStorage.setItem(UNDER_WAY, JSON.stringify({ state, verifier, back }));
    return location.replace(url);
  }

  // An authorisation code works only once, so a reload must start a new sign-in.
  history.replaceState(history.state, "", SIGN_IN_PATH);
  if (query.get("state") !== kept.state) throw new Error("This sign-in did not begin in this tab.");
  if (query.has("error")) throw new Error(`The provider turned you down (${query.get("error")}).`);
  const { token, signOutUrl } = await post("finish", {
    code: query.get("code"),
    verifier: kept.verifier,
  });
  remember(SIGN_OUT_URL, signOutUrl ?? undefined);
  await keepToken(token);
  sessionStorage.removeItem(UNDER_WAY);
  if (kept.back === CLOSE) close();
  // Anyone can write a link with `back` in it, so it never leads off this site.
  location.replace(location.origin + (kept.back.startsWith("/") ? kept.back : "/"));
}

async function post(step: string, fields: object) {
  const answer = await fetch(`${SIGN_IN_PATH}/${step}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ redirectUri: location.origin + SIGN_IN_PATH, ...fields }),
  });
  const body = await answer.json();
  if (!answer.ok) throw new Error(body.detail);
  return body;
}
