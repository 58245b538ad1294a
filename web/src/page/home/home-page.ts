import type { Laptop } from "../../laptop";
import { eraseDeniedCopies, watchForDeniedCopies } from "../access/denied-copies";
import { privatePrefixOf } from "../access/private-ids";
import { avatar } from "../avatar";
import { button, type Child, element, say } from "../element";
import { icon } from "../icons";
import { reportLaptopTrouble } from "../laptop-notices";
import { Notices } from "../notices";
import { ownStoriesSwitch } from "../offline/fetch-ahead";
import { signOut } from "../sign-out";
import { themeButton } from "../theme";
import { topBar } from "../top-bar";
import { STORY_ID, storyAddress } from "../urls";
import { StoryFinder } from "./story-finder";

const FIRST_CONNECT_MILLIS = 2_000;

/** The front page: the story list, and the ways to start or open a story. */
export function showHome(laptop: Laptop, onNewStory: (idPrefix: string) => void): void {
  const notices = new Notices();
  const connection = element("p", { class: "save-state" });
  const left = new AbortController();
  const finder = new StoryFinder(laptop, (ids) => {
    eraseDeniedCopies(laptop, (id) => ids.includes(id), left.signal).catch(() => {});
  });
  const begin = (idPrefix: string) => {
    finder.close();
    left.abort();
    onNewStory(idPrefix);
  };
  const start = button({ class: "button primary" }, () => begin(""), icon("plus"), "New story");
  if (crypto.subtle && laptop.role !== "reader") {
    void privatePrefixOf(laptop.user).then((prefix) =>
      start.before(button({ class: "button" }, () => begin(prefix), "Private story")),
    );
  }

  watchForDeniedCopies(laptop, left.signal);
  let connecting = true;
  const refresh = () => {
    const [kind, words] = connectionState(laptop, connecting);
    connection.dataset.kind = kind;
    say(connection, words);
  };
  refresh();
  laptop.onStatus(refresh);
  setTimeout(() => {
    connecting = false;
    refresh();
  }, FIRST_CONNECT_MILLIS);
  reportLaptopTrouble(laptop, notices, {});

  const bar = topBar(
    connection,
    element("div", { class: "tools" }, themeButton(), ...account(laptop)),
  );
  bar.prepend(
    button({ class: "button skip" }, () => finder.focusFirstStory(), "Skip to the stories"),
  );
  const onKey = (event: KeyboardEvent) => {
    if (event.key !== "ArrowDown" || event.target !== document.body) return;
    event.preventDefault();
    finder.focusFirstStory();
  };
  addEventListener("keydown", onKey, { signal: left.signal });
  document.body.replaceChildren(
    bar,
    element(
      "main",
      { class: "home" },
      element(
        "div",
        { class: "home-head" },
        element("h1", {}, "The desk"),
        openByName(),
        laptop.role !== "reader" && start,
      ),
      finder.element,
      ownStoriesSwitch(),
    ),
    notices.element,
  );
}

function connectionState({ node, rejection }: Laptop, connecting: boolean): [string, string] {
  if (rejection !== undefined) return ["failed", "Signed out"];
  if (node !== undefined) return ["saved", "Connected"];
  return connecting ? ["busy", "Connecting"] : ["offline", "Offline"];
}

function account(laptop: Laptop): Child[] {
  return [
    laptop.role === "admin" && element("a", { class: "tool", href: "/cluster" }, "Cluster"),
    element(
      "span",
      { class: "account", title: `Signed in as ${laptop.role}` },
      avatar(laptop.user),
      laptop.user,
    ),
    button({ class: "tool" }, signOut, "Sign out"),
  ];
}

function openByName(): HTMLElement {
  const id = element("input", {
    "aria-label": "Story id",
    placeholder: "Story id",
    pattern: STORY_ID,
    title: "Letters, digits, dots, hyphens and underscores",
    required: "",
    autocapitalize: "none",
    spellcheck: "false",
  });
  const form = element("form", {}, id, element("button", { class: "button" }, "Open"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.assign(storyAddress(id.value));
  });
  return form;
}
