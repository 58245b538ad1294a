import type { Laptop, StorySummary } from "../laptop";
import { newStoryId, STORY_ID, storyAddress } from "./addresses";
import { avatar } from "./avatar";
import { button, element, fill, say } from "./element";
import { icon } from "./icons";
import { reportLaptopTrouble } from "./laptop-notices";
import { masthead } from "./masthead";
import { Notices } from "./notices";
import { count, moment } from "./phrases";
import { themeButton } from "./theme";
import { throttle } from "./throttle";
import { keepToken } from "./token";

const FIRST_DIAL_MILLIS = 2_000;

/** The front page: the stories on this laptop, and the ways to start or open another. */
export async function showHome(laptop: Laptop): Promise<void> {
  const notices = new Notices();
  const link = element("p", { class: "save-state" });
  const list = element("div");
  const start = button(
    { class: "button primary" },
    () => location.assign(storyAddress(newStoryId())),
    icon("plus"),
    "New story",
  );

  let dialling = true;
  let listed = "";
  const refresh = async () => {
    const absent = dialling ? ["busy", "Connecting"] : ["offline", "Offline"];
    const [kind, words = ""] = laptop.node === undefined ? absent : ["saved", "Connected"];
    link.dataset.kind = kind;
    say(link, words);
    const stories = (await laptop.stories()).toSorted(
      (a, b) => b.changedAtMillis - a.changedAtMillis,
    );
    // Drawing the same list again would take the keyboard's focus out of it.
    if (listed === JSON.stringify(stories)) return;
    listed = JSON.stringify(stories);
    const rows = element("ul", { class: "stories" }, ...stories.map(row));
    fill(list, stories.length > 0 ? rows : nothingYet());
  };
  await refresh();
  laptop.onStatus(throttle(100, refresh));
  setTimeout(() => {
    dialling = false;
    void refresh();
  }, FIRST_DIAL_MILLIS);
  reportLaptopTrouble(laptop, notices, {});

  document.body.replaceChildren(
    masthead(link, element("div", { class: "tools" }, themeButton(), ...account(laptop))),
    element(
      "main",
      { class: "home" },
      element(
        "div",
        { class: "home-head" },
        element("h1", {}, "Stories"),
        openByName(),
        laptop.role !== "reader" && start,
      ),
      element("h2", { class: "eyebrow" }, "On this laptop"),
      list,
    ),
    notices.element,
  );
  start.focus();
}

function account(laptop: Laptop): HTMLElement[] {
  const signOut = () => {
    keepToken(undefined);
    location.reload();
  };
  return [
    element("span", { class: "account" }, avatar(laptop.user), laptop.user),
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

function row(story: StorySummary): HTMLElement {
  const unsaved = `${count(story.unsaved, "edit")} not saved yet`;
  return element(
    "li",
    {},
    element(
      "a",
      { href: storyAddress(story.id) },
      element("span", { class: "eyebrow" }, story.slug || story.id),
      element("span", { class: "when" }, moment(story.changedAtMillis)),
      element("strong", { dir: "auto" }, story.headline || "Untitled"),
      story.unsaved > 0 && element("span", { class: "unsaved" }, unsaved),
      element("span", { class: "opening", dir: "auto" }, story.opening),
    ),
  );
}

function nothingYet(): HTMLElement {
  return element(
    "div",
    { class: "nothing-yet" },
    element("h3", {}, "No stories here yet"),
    element(
      "p",
      {},
      "Start one, and send its address to a colleague to write together. " +
        "Every story that you open stays on this laptop, for when there is no network.",
    ),
  );
}
