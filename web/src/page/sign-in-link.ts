/**
 * Sign-in links. Any web page can send a browser to one, so its token is kept only once a node has
 * accepted it, and takes the place of another user's only if the person at the keyboard agrees.
 */
import { claimsOf } from "../laptop/token";
import { askCluster } from "./api";
import { ask } from "./confirm-dialog";
import { changeToken } from "./oidc-provider";
import { unsentEditsWarning } from "./sign-out";
import { currentToken, currentUser, tokenIn } from "./token";

/**
 * A page waits this long for a node to check the token, and then opens as whoever was signed in.
 */
const TIMEOUT_MILLIS = 2_000;
const CHECK_MILLIS = 8_000;
const RETRY_MILLIS = 1_000;

/** Whether a node accepts the token, or nothing if none could be asked. */
export async function isAccepted(token: string): Promise<boolean | undefined> {
  const answer = await askCluster("/api/me", {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(CHECK_MILLIS),
  }).catch(() => undefined);
  if (answer?.status === 401) return false;
  return answer?.ok || answer?.status === 403 ? true : undefined;
}

/** Follows the link in the address bar, if there is one. Resolves when the page may go on. */
export function followSignInLink(): Promise<void> {
  const token = tokenIn(location.hash);
  if (token === undefined) return Promise.resolve();
  // So that the token is not copied with the address.
  history.replaceState(history.state, "", location.pathname + location.search);
  if (token === currentToken()) return Promise.resolve();

  return new Promise((goOn) => {
    const waiting = setTimeout(goOn, TIMEOUT_MILLIS);
    void verdictOn(token)
      .finally(() => clearTimeout(waiting))
      .then((accepted) => (accepted ? signInWith(token) : explainRefusal()))
      .finally(goOn);
  });
}

async function verdictOn(token: string): Promise<boolean> {
  for (;;) {
    const accepted = await isAccepted(token);
    if (accepted !== undefined) return accepted;
    await new Promise((wake) => setTimeout(wake, RETRY_MILLIS));
  }
}

async function signInWith(token: string): Promise<void> {
  const [present, next] = [currentUser(), claimsOf(token).user];
  if (present !== undefined && present !== next) {
    const consequences = [
      `A link asks to sign ${present} out of every tab. What you type would then be ${next}’s.`,
      ...(await unsentEditsWarning(present)),
    ];
    const title = `Sign in as ${next}?`;
    if (!(await ask(title, consequences, `Stay as ${present}`, `Switch to ${next}`))) return;
  }
  await changeToken(token);
}

async function explainRefusal(): Promise<void> {
  const user = currentUser();
  const state = user === undefined ? "Ask for a new one." : `You are still signed in as ${user}.`;
  await ask(
    "That link does not work",
    [`It has expired, or is not for this desk. ${state}`],
    "Close",
  );
}
