/**
 * Signing out removes a user's stories from this browser, except those with unsaved edits. Those
 * stay, and are sent when that user next signs in here.
 */

import { IndexedDbStorage, type Laptop } from "../laptop";
import { Drafts } from "../laptop/store/drafts";
import { storyOf } from "../laptop/store/known-clusters";
import { isForFeed, issuerOf } from "../laptop/token";
import { askCluster } from "./api";
import { ask } from "./confirm-dialog";
import type { Leaver } from "./durable-token";
import { element } from "./element";
import { count } from "./format";
import { hideUntilReload } from "./leaving";
import { forgetCopies } from "./offline/copies";
import { changeToken, SIGN_IN_PATH } from "./oidc-provider";
import { forgetReadingPositions } from "./story/stored-places";
import { currentToken, currentUser, describeLeaverWith, onTokenChange } from "./token";
import { forgetBegunStory } from "./urls";

/** What a restored cluster says to an old token. What the old cluster saved may then be lost. */
const TOKEN_OF_ANOTHER_CLUSTER = "the token is not one of this cluster";
/** How often a tab that is signed out looks whether its last edits are safe. */
const LOOK_MILLIS = 500;
/** A silent desk must not keep anybody signed in. */
const ASK_MILLIS = 3_000;
const COVERED_TITLE = "Unsent edits · Quillhouse";

/** Signs out of every tab, after asking if there are unsent edits. */
export async function signOut(): Promise<void> {
  const user = currentUser();
  const warning = user === undefined ? [] : await unsentEditsWarning(user);
  const title = "Sign out with unsent edits?";
  if (warning.length > 0 && !(await ask(title, warning, "Stay signed in", "Sign out anyway")))
    return;
  await changeToken(undefined);
  if (user === undefined) loadAgain();
}

/** At the sign-in address, a reload would begin a sign-in. */
function loadAgain(): void {
  if (location.pathname === SIGN_IN_PATH) location.replace("/");
  else location.reload();
}

/** A page that has no laptop to say so asks a node. */
async function isOfAnotherCluster(token: string, laptop: Laptop | undefined): Promise<boolean> {
  if (laptop) return laptop.rejection === TOKEN_OF_ANOTHER_CLUSTER;
  if (isForFeed(token)) return false;
  try {
    const answer = await askCluster("/api/me", {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(ASK_MILLIS),
    });
    return answer.status === 401 && (await answer.text()).includes(TOKEN_OF_ANOTHER_CLUSTER);
  } catch {
    return false;
  }
}

/** What signing `user` out would mean for their unsent edits and unposted comments; nothing if there are none. */
export async function unsentEditsWarning(user: string): Promise<string[]> {
  return (await Promise.all([draftsWarning(user), storedEditsWarning(user)])).flat();
}

async function draftsWarning(user: string): Promise<string[]> {
  const drafts = new Drafts(user);
  // The other warning says if storage cannot be read.
  const all = await drafts.all().catch(() => []);
  drafts.close();
  if (all.length === 0) return [];
  const stories = [...new Set(all.map(({ story }) => story))].join(", ");
  return [
    `You have begun ${count(all.length, "comment")} and not posted ${all.length === 1 ? "it" : "them"}, in ${stories}. Unposted comments stay on this computer, and are shown when ${user} next opens their story here.`,
  ];
}

async function storedEditsWarning(user: string): Promise<string[]> {
  const found = await withStorage(user, async (storage) => ({
    stories: await storage.headers("unsaved"),
    spareKeys: await storage.spareKeys(),
  }));
  if (!found) {
    return [
      "This browser’s storage cannot be read, so it may hold edits that the desk has not received.",
      `They stay on this computer, and are sent only when ${user} next signs in here.`,
    ];
  }
  const { stories, spareKeys } = found;
  const ids = new Set([
    ...stories.map(({ id }) => storyOf(id)),
    ...spareKeys.map((it) => it.story),
  ]);
  if (ids.size === 0) return [];
  const edits = stories.reduce((sum, { unsaved }) => sum + unsaved, 0);
  const what = spareKeys.length > 0 ? "some edits" : count(edits, "edit");
  const where = ids.size === 1 ? "one story" : `${ids.size} stories`;
  return [
    `The desk has not received ${what} to ${where}.`,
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
  let token = currentToken() ?? "";
  const leaver = async () => ({
    user,
    savedAt: (await isOfAnotherCluster(token, laptopNow())) ? "" : issuerOf(token),
  });
  describeLeaverWith(leaver);
  let uncover: (() => void) | undefined;
  let nextLook: ReturnType<typeof setTimeout> | undefined;
  const look = async () => {
    clearTimeout(nextLook);
    if (leaving) return;
    if (currentUser() === user) {
      token = currentToken() ?? "";
      uncover?.();
      uncover = undefined;
      return;
    }
    const laptop = laptopNow();
    // If storage has failed, this tab may hold the only copy of some edits, so it stays open to
    // send or store them.
    if (laptop?.hasEditsOnlyInMemory) {
      uncover ??= coverPage(user);
      // The story's page names the tab again whenever the headline changes.
      document.title = COVERED_TITLE;
      nextLook = setTimeout(look, LOOK_MILLIS);
      return;
    }
    leaving = true;
    hideUntilReload();
    forgetReadingPositions();
    forgetBegunStory();
    await laptop?.stop();
    await eraseSavedStories(await leaver());
    loadAgain();
  };
  onTokenChange(look);
}

/** Hides the page with its dialogs, and so keeps all keys from it. Returns what shows it again. */
function coverPage(user: string): () => void {
  const { body, title } = document;
  const cover = element(
    "body",
    {},
    element(
      "main",
      { class: "message" },
      element("h1", {}, "This tab has unsent edits"),
      element(
        "p",
        {},
        `${user} is signed out, but this browser could not store their last edits. Keep this tab open until it has sent them. To see them, sign in as ${user} in another tab.`,
      ),
    ),
  );
  const shortcuts = new AbortController();
  addEventListener("keydown", (event) => event.stopImmediatePropagation(), {
    capture: true,
    signal: shortcuts.signal,
  });
  body.inert = true;
  body.style.display = "none";
  body.after(cover);
  return () => {
    shortcuts.abort();
    cover.remove();
    body.inert = false;
    body.style.display = "";
    document.title = title;
  };
}

/** It is safe to repeat until that user signs in again, and each page does, in case of a crash. */
export async function eraseSavedStories({ user, savedAt }: Leaver): Promise<void> {
  forgetCopies(user);
  await withStorage(user, (storage) => storage.eraseSaved(savedAt));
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
