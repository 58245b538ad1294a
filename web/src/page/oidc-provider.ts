/**
 * Signing in at the agency's OpenID Connect provider. This tab keeps the state and the PKCE
 * verifier in session storage. No node keeps anything, so it does not matter which one the load
 * balancer picks on the way back.
 */
import { keepToken } from "./token";

export const SIGN_IN_PATH = "/sign-in";

/** Instead of an address to go back to: this window was opened only to sign in. */
const CLOSE = "close";
const UNDER_WAY = "quillhouse.signing-in";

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

/** What the page does at its sign-in address, both before the provider and after it. */
export async function passThroughSignIn(): Promise<void> {
  const query = new URLSearchParams(location.search);
  const kept = JSON.parse(sessionStorage.getItem(UNDER_WAY) ?? "{}");
  if (!query.has("state")) {
    const { url, state, verifier } = await post("begin", {});
    const back = query.get("back") ?? kept.back ?? "/";
    sessionStorage.setItem(UNDER_WAY, JSON.stringify({ state, verifier, back }));
    return location.replace(url);
  }

  // An authorisation code works only once, so a reload must start a new sign-in.
  history.replaceState(null, "", SIGN_IN_PATH);
  if (query.get("state") !== kept.state) throw new Error("This sign-in did not begin in this tab.");
  if (query.has("error")) throw new Error(`The provider turned you down (${query.get("error")}).`);
  const { token } = await post("finish", { code: query.get("code"), verifier: kept.verifier });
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
