import { Laptop, mergeInWorker } from "../laptop";
import { claimsOf, isForFeed } from "../laptop/token";
import { findNodesWith } from "./api";
import { showCluster } from "./cluster/cluster-page";
import { button, element } from "./element";
import { showHome } from "./home/home-page";
import { hideInputMethodKeys } from "./input-method-keys";
import { renew } from "./laptop-notices";
import { fetchAhead } from "./offline/fetch-ahead";
import { passThroughSignIn, SIGN_IN_PATH, signOutAtProviderIfPlanned } from "./oidc-provider";
import { askToSignIn } from "./sign-in";
import { followSignInLink } from "./sign-in-link";
import { eraseSavedStories, leaveWhenSignedOut, signOut } from "./sign-out";
import { dropRepeatedPresses } from "./single-press";
import { keepPressesOnTheirControls } from "./steady-press";
import { editorScript } from "./story/editor-script";
import { startNewStory } from "./story/new-story";
import { applyChosenTheme } from "./theme";
import { currentToken, currentUser, onNewToken, recoverToken } from "./token";
import { topBar } from "./top-bar";
import { claimAddress, leaveAddressOfOthers, reloadAtAnotherPath, storyIdIn } from "./urls";

/** Routes by URL. Each URL but a new story's is a full page load, so only the story list is ever torn down. */
async function start(): Promise<void> {
  applyChosenTheme();
  keepPressesOnTheirControls();
  dropRepeatedPresses();
  hideInputMethodKeys();
  reloadAtAnotherPath();
  const leaver = await recoverToken();
  if (leaver) void eraseSavedStories(leaver);
  let running: Laptop | undefined;
  const earlier = currentUser();
  if (earlier !== undefined) leaveWhenSignedOut(earlier, () => running);
  if (location.pathname === SIGN_IN_PATH) return passThroughSignIn();
  leaveAddressOfOthers(earlier);
  const isLeaving = signOutAtProviderIfPlanned().catch(console.warn);
  // The new user must not begin to type in a page that is about to go.
  if (earlier !== undefined && (await isLeaving)) return;
  addEventListener("hashchange", followSignInLink);
  await followSignInLink();
  // A link has replaced the user, and the page is about to load again.
  if (earlier !== undefined && earlier !== currentUser()) return;
  const token = currentToken() ?? (await askToSignIn());
  if (earlier === undefined) leaveWhenSignedOut(claimsOf(token).user, () => running);
  if (isForFeed(token)) return showFeedOnly(claimsOf(token).user);
  const id = storyIdIn(location.pathname);
  if (location.pathname === "/cluster") return showCluster(token);
  if (id === undefined && !/^\/(stories\/?)?$/.test(location.pathname)) return showBadAddress();
  claimAddress(claimsOf(token).user);
  const startMerger = mergeInWorker(
    () => new Worker(new URL("../laptop/merge-worker.ts", import.meta.url), { type: "module" }),
  );
  const laptop = await Laptop.start({ token, servers: [location.origin], startMerger });
  running = laptop;
  findNodesWith(() => laptop.nodeUrls);
  onNewToken((renewed) => renew(laptop, renewed));
  addEventListener("online", () => laptop.retryNow());

  // While the story loads. Otherwise its text is first laid out in another font, and then again.
  if (id !== undefined) document.fonts.load('1em "Source Serif 4 Variable"').catch(console.warn);
  if (id === undefined)
    showHome(laptop, (idPrefix) => startNewStory(laptop, idPrefix).catch(showFailure));
  else await (await editorScript()).showStory(laptop, await laptop.open(id));
  fetchAhead(laptop);

  // Both are missing on plain HTTP to another machine, where the page needs a network to load.
  await navigator.serviceWorker?.register("/service-worker.js").catch(console.warn);
  await navigator.storage?.persist().catch(console.warn);
}

function showFeedOnly(user: string): void {
  onNewToken(() => location.reload());
  document.body.replaceChildren(
    topBar(),
    element(
      "main",
      { class: "message" },
      element("h1", {}, "This account is for the wire feed"),
      element(
        "p",
        {},
        `You are signed in as ${user}, a customer. Your wire system can read the feed at /api/wire, but the desk and its drafts are for the newsroom. If you work there, ask an operator for another role.`,
      ),
      button({ class: "button primary" }, signOut, "Sign out"),
    ),
  );
}

function showBadAddress(): void {
  document.body.replaceChildren(
    topBar(),
    element(
      "main",
      { class: "message" },
      element("h1", {}, "No story has this address"),
      element(
        "p",
        {},
        "A story’s address ends in /stories/ and its id, which has only letters, digits, dots, dashes and underscores. Check that the whole link was copied.",
      ),
      element("a", { class: "button primary", href: "/" }, "Look on the desk"),
    ),
  );
}

function showFailure(failure: unknown): void {
  console.error(failure);
  document.body.replaceChildren(
    topBar(),
    element(
      "main",
      { class: "message" },
      element("h1", {}, "This page could not open"),
      element("p", {}, failure instanceof Error ? failure.message : String(failure)),
      button({ class: "button primary" }, () => location.reload(), "Try again"),
      " ",
      button({ class: "button" }, signOut, "Sign out"),
    ),
  );
}

start().catch(showFailure);
