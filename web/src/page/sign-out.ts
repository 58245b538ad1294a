/**
 * Signing out removes a user's stories from this browser, except those with unsaved edits. Those
 * stay, and are sent when that user next signs in here.
 */
import { IndexedDbStorage, type Laptop } from "../laptop";
import { issuerOf } from "../laptop/token";
import { ask } from "./confirm-dialog";
import { count } from "./format";
import { forgetReadingPositions } from "./story/reading-position";
import { currentToken, currentUser, keepToken, onTokenChange } from "./token";

/** What a restored cluster says to an old token. What the old cluster saved may then be lost. */
const TOKEN_OF_ANOTHER_CLUSTER = "the token is not one of this cluster";

/** Signs out of every tab, after asking if there are unsent edits. */
export async function signOut(): Promise<void> {
  const user = currentUser();
  const warning = user === undefined ? [] : await unsentEditsWarning(user);
  const title = "Sign out with unsent edits?";
  if (warning.length > 0 && !(await ask(title, warning, "Stay signed in", "Sign out anyway")))
    return;
  await keepToken(undefined);
  if (user === undefined) location.reload();
}

/** What signing `user` out would mean for their unsent edits; nothing if there are none. */
export async function unsentEditsWarning(user: string): Promise<string[]> {
  const stories = (await withStorage(user, (storage) => storage.headers("unsaved"))) ?? [];
  const edits = stories.reduce((sum, { unsaved }) => sum + unsaved, 0);
  if (edits === 0) return [];
  const where = stories.length === 1 ? "one story" : `${stories.length} stories`;
  return [
    `The desk has not received ${count(edits, "edit")} to ${where}.`,
    `Unsent edits and their stories stay on this computer, and are sent only when ${user} next signs in here. Other stories are removed from it.`,
  ];
}

/**
 * Ends this page when `user` is signed out or replaced, in whichever tab. Each tab stores its last
 * edits and then erases the saved stories, so after the last tab only those with unsaved edits
 * remain.
 */
export function leaveWhenSignedOut(user: string, laptopNow: () => Laptop | undefined): void {
  let leaving = false;
  let issuer = issuerOf(currentToken() ?? "");
  onTokenChange(async () => {
    if (currentUser() === user) issuer = issuerOf(currentToken() ?? "");
    const laptop = laptopNow();
    // If storage has failed, this tab may hold the only copy of some edits, so it stays open to
    // send them.
    const isOnlyCopy = laptop?.hasEditsOnlyInMemory ?? false;
    if (leaving || currentUser() === user || isOnlyCopy) return;
    leaving = true;
    document.body.inert = true;
    forgetReadingPositions();
    await laptop?.stop();
    const savedAt = laptop?.rejection === TOKEN_OF_ANOTHER_CLUSTER ? "" : issuer;
    await withStorage(user, (storage) => storage.eraseSaved(savedAt));
    location.reload();
  });
}

/** A storage that fails must not keep anybody signed in. */
async function withStorage<T>(
  user: string,
  use: (storage: IndexedDbStorage) => Promise<T>,
): Promise<T | undefined> {
  const storage = new IndexedDbStorage(user);
  try {
    return await use(storage);
  } catch {
    return undefined;
  } finally {
    storage.close();
  }
}
