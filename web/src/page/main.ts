import { Laptop } from "../laptop";
import { storyIdIn } from "./addresses";
import { findNodesWith } from "./api";
import { showCluster } from "./cluster/cluster-page";
import { button, element } from "./element";
import { showHome } from "./home/home-page";
import { renewOrSwitchUser } from "./laptop-notices";
import { masthead } from "./masthead";
import { passThroughSignIn, SIGN_IN_PATH } from "./provider";
import { askToSignIn } from "./sign-in";
import { showStory } from "./story/story-page";
import { applyChosenTheme } from "./theme";
import { currentToken, onNewToken, signOut } from "./token";

/** Each address is a page load of its own, so nothing on a page ever has to be taken down. */
async function start(): Promise<void> {
  applyChosenTheme();
  if (location.pathname === SIGN_IN_PATH) return passThroughSignIn();
  const token = currentToken() ?? (await askToSignIn());
  if (location.pathname === "/cluster") return showCluster(token);
  const laptop = await Laptop.start({ token, servers: [location.origin] });
  findNodesWith(() => laptop.nodeUrls);
  onNewToken((renewed) => renewOrSwitchUser(laptop, renewed));
  addEventListener("online", () => laptop.retryNow());

  const id = storyIdIn(location.pathname);
  if (id === undefined) showHome(laptop);
  else await showStory(laptop, await laptop.open(id));

  // Both are missing on plain HTTP to another machine, where the page needs a network to load.
  await navigator.serviceWorker?.register("/service-worker.js").catch(console.warn);
  await navigator.storage?.persist().catch(console.warn);
}

function showFailure(failure: unknown): void {
  console.error(failure);
  document.body.replaceChildren(
    masthead(),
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
