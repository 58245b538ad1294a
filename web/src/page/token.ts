import { Listeners } from "../laptop/listeners";
import { claimsOf } from "../laptop/token";
import { type Leaver, readTokenChange, type TokenChange, writeTokenChange } from "./durable-token";
import { onRememberedElsewhere, recall, remember } from "./preferences";

/** A storage that hangs must not keep anybody from signing in or out. */
const STORAGE_MILLIS = 2_000;
/** A token in local storage may have been signed out since, so IndexedDB gets longer to say so. */
const READ_MILLIS = 15_000;
const MAX_RETRY_MILLIS = 60_000;

const listeners = new Listeners();
/** Kept here too, for a browser whose storage does not work. */
let token = recall("token");
/** The latest change that this page knows to be on disk. */
let durableSerial = 0;
const durableListeners = new Listeners();
let leaverNow: () => Promise<Leaver> | undefined = () => undefined;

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
  return userOf(token);
}

function userOf(token: string | undefined): string | undefined {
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
export async function keepToken(accepted: string | undefined): Promise<void> {
  const isSameUser = accepted !== undefined && userOf(accepted) === currentUser();
  const leaving = isSameUser ? undefined : leaverNow();
  const change = {
    token: accepted,
    serial: Math.max(Date.now(), rememberedSerial() + 1, durableSerial + 1),
    leaver: leaving && (await leaving),
  };
  // On disk first, so that no tab shows a change that a crash could undo.
  await makeDurable(change);
  // Another tab may have made a later change meanwhile.
  if (change.serial >= rememberedSerial()) apply(change);
}

/**
 * Makes the last sign-in or sign-out again, if a crash has taken it from local storage. If it is
 * IndexedDB that missed it, the earlier token must not stay there.
 *
 * @returns the user whom that change signed out, if any
 */
export async function recoverToken(): Promise<Leaver | undefined> {
  let leaver: Leaver | undefined;
  let wasRead = false;
  const reading = readTokenChange()
    .catch(readTokenChange)
    .then((last) => {
      wasRead = true;
      if (last !== undefined && last.serial > rememberedSerial()) apply(last);
      if (last?.serial === rememberedSerial()) leaver = last.leaver;
      onDurable(last?.serial ?? 0);
    });
  await waitBriefly(reading, token === undefined ? STORAGE_MILLIS : READ_MILLIS);
  const serial = rememberedSerial();
  // IndexedDB has worked since this sign-in, so it may have a sign-out too. The user signs in again.
  if (!wasRead && recall("token-durable") === String(serial)) token = undefined;
  else if (durableSerial < serial)
    await waitBriefly(makeDurable({ token: recall("token"), serial }));
  return leaver?.user === currentUser() ? undefined : leaver;
}

/** Whether this browser's last user has signed out, and nobody has signed in since. */
export function wasSignedOut(): boolean {
  return token === undefined && rememberedSerial() > 0;
}

/** Has each change of token that this page makes say whose stories it was to erase. */
export function describeLeaverWith(describe: () => Promise<Leaver>): void {
  leaverNow = describe;
}

/** Whether a crash could not undo the last sign-in or sign-out. */
export function isTokenDurable(): boolean {
  return durableSerial >= rememberedSerial();
}

export function onTokenDurable(listener: () => void): void {
  durableListeners.add(listener);
}

/** Waits for two attempts, and goes on trying until the change is on disk or has been replaced. */
async function makeDurable(change: TokenChange): Promise<void> {
  const attempt = async () => {
    if (isSettled(change)) return;
    await waitBriefly(writeTokenChange(change).then(() => onDurable(change.serial)));
  };
  const retryAfter = (millis: number) => {
    if (isSettled(change)) return;
    const next = Math.min(2 * millis, MAX_RETRY_MILLIS);
    setTimeout(() => attempt().then(() => retryAfter(next)), millis);
  };
  await attempt();
  await attempt();
  retryAfter(STORAGE_MILLIS);
}

function isSettled({ serial }: TokenChange): boolean {
  return serial <= durableSerial || serial < rememberedSerial();
}

function onDurable(serial: number): void {
  durableSerial = Math.max(durableSerial, serial);
  if (durableSerial > 0) remember("token-durable", String(durableSerial));
  durableListeners.tell();
}

function apply(change: TokenChange): void {
  token = change.token;
  remember("token", token);
  remember("token-serial", String(change.serial));
  listeners.tell();
}

function rememberedSerial(): number {
  return Number(recall("token-serial")) || 0;
}

function waitBriefly(work: Promise<void>, millis = STORAGE_MILLIS): Promise<void> {
  return new Promise((goOn) => {
    setTimeout(goOn, millis);
    work.then(goOn, () => goOn());
  });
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
