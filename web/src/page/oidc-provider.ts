/**
 * Signing in at the agency's OpenID Connect provider. This tab keeps the state and the PKCE
 * verifier in session storage. No node keeps anything, so it does not matter which one the load
 * balancer picks on the way back.
 */
import { claimsOf } from "../laptop/token";
import { recall, remember } from "./preferences";
import { currentUser, isTokenDurable, keepToken, wasSignedOut } from "./token";

export const SIGN_IN_PATH = "/sign-in";

/** Instead of an address to go back to: this window was opened only to sign in. */
const CLOSE = "close";
const UNDER_WAY = "quillhouse.signing-in";
const SIGNING_OUT = "quillhouse.signing-out";
const AFTER_SIGNING_OUT = "quillhouse.after-signing-out";
const SIGN_OUT_URL = "provider-sign-out";
const SESSION_USER = "provider-user";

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

/**
 * Signs every tab in, or with no token out. If a user leaves by that, this tab ends their session
 * at the provider too, once it has erased their stories and loaded again.
 */
export async function changeToken(accepted: string | undefined): Promise<void> {
  const url = recall(SIGN_OUT_URL);
  if (url !== undefined && (accepted === undefined || claimsOf(accepted).user !== currentUser())) {
    remember(SIGN_OUT_URL, undefined);
    sessionStorage.setItem(SIGNING_OUT, url);
  }
  await keepToken(accepted);
}

/**
 * Goes to the provider's sign-out, and afterwards back to this address. It stays on this page if
 * there is no network, or if the page has to warn that it is still signing out.
 *
 * @returns whether it is leaving this page
 */
export async function signOutAtProviderIfPlanned(): Promise<boolean> {
  const [url, back] = [takeFromTab(SIGNING_OUT), takeFromTab(AFTER_SIGNING_OUT)];
  const here = location.pathname + location.search;
  if (url !== null && (await providerName()) && !isSessionOfUser() && isTokenDurable()) {
    if (currentUser() !== undefined && here !== "/")
      sessionStorage.setItem(AFTER_SIGNING_OUT, here);
    location.assign(url);
    return true;
  }
  if (back === null || here !== "/" || location.hash !== "") return false;
  location.replace(location.origin + back);
  return true;
}

function takeFromTab(key: string): string | null {
  const value = sessionStorage.getItem(key);
  sessionStorage.removeItem(key);
  return value;
}

/** Whether the present user was the last to sign in at the provider from this browser. */
function isSessionOfUser(): boolean {
  return currentUser() !== undefined && recall(SESSION_USER) === currentUser();
}

/** What the page does at its sign-in address, both before the provider and after it. */
export async function passThroughSignIn(): Promise<void> {
  const query = new URLSearchParams(location.search);
  const kept = JSON.parse(sessionStorage.getItem(UNDER_WAY) ?? "{}");
  if (!query.has("state")) {
    // The provider may still have a session of a user who left.
    const mayBeAnothers = wasSignedOut() || (currentUser() !== undefined && !isSessionOfUser());
    const { url, state, verifier } = await post(mayBeAnothers ? "begin?prompt=login" : "begin", {});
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
  remember(SESSION_USER, claimsOf(token).user);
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
