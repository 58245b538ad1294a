import type { Laptop, Story } from "../../laptop";
import { askCluster } from "../api";
import { element } from "../element";
import { recall, remember } from "../preferences";
import { storyIdIn } from "../urls";
import { copies, noteCopy, onCopies } from "./copies";

/** Each round costs the cluster an unshared search, so 4,200 laptops make about 14 a second. */
const ROUND_MILLIS = 300_000;
const TICK_MILLIS = 5_000;
/** Loading a story takes this tab's one thread, so a story's page does it only while nobody types. */
const IDLE_MILLIS = 30_000;
const PATIENCE_MILLIS = 30_000;
const LATEST_STORIES = 30;
const OWN_STORIES = "fetch-own-stories";

/** Keeps the user's own latest stories, and any that they have chosen, up to date on this laptop. */
export function fetchAhead(laptop: Laptop): void {
  let keyMillis = performance.now();
  let listedMillis = 0;
  let listed = new Map<string, number>();
  let isBusy = false;
  const triedMillis = new Map<string, number>();
  const mayWork = () =>
    laptop.node !== undefined &&
    (!shownStory() || document.hidden || performance.now() - keyMillis > IDLE_MILLIS);
  const isOld = (millis = 0) => Math.abs(Date.now() - millis) >= ROUND_MILLIS;

  const work = async () => {
    if (recall(OWN_STORIES) === "no") listed = new Map();
    else if (isOld(listedMillis)) {
      const own = await ownStories(laptop.user);
      listed = own.listed;
      listedMillis = Date.now() - (own.isWhole ? 0 : ROUND_MILLIS - PATIENCE_MILLIS);
    }
    const kept = [...copies()].filter(([, copy]) => copy.isKept && isOld(copy.checkedMillis));
    const changed = [...listed].filter(
      ([id, millis]) => copies().get(id)?.changedMillis !== millis,
    );
    for (const [id] of [...kept, ...changed]) {
      if (!mayWork() || id === shownStory() || !isOld(triedMillis.get(id))) continue;
      const checkedMillis = await fetchStory(laptop, id);
      if (laptop.node !== undefined) triedMillis.set(id, Date.now());
      if (checkedMillis)
        noteCopy(laptop.user, id, { checkedMillis, changedMillis: listed.get(id) });
    }
  };
  const tick = async () => {
    if (isBusy || !mayWork()) return;
    isBusy = true;
    await work().catch(console.warn);
    isBusy = false;
  };
  addEventListener(
    "keydown",
    () => {
      keyMillis = performance.now();
    },
    true,
  );
  setInterval(tick, TICK_MILLIS);
  laptop.onStatus(tick);
  onCopies(tick);
}

/** For a shared computer, or a costly connection. */
export function ownStoriesSwitch(): HTMLElement {
  const box = element("input", { type: "checkbox" });
  box.checked = recall(OWN_STORIES) !== "no";
  box.addEventListener("change", () => remember(OWN_STORIES, box.checked ? undefined : "no"));
  return element(
    "label",
    { class: "remark fetch-own" },
    box,
    "Fetch my latest stories, for when there is no network",
  );
}

function shownStory(): string | undefined {
  return storyIdIn(location.pathname);
}

/** Each with the time of its last change. */
async function ownStories(
  user: string,
): Promise<{ listed: Map<string, number>; isWhole: boolean }> {
  const listed = new Map<string, number>();
  let isWhole = true;
  for (const filter of ["mine=true", `assignee=${encodeURIComponent(user)}`]) {
    const signal = AbortSignal.timeout(PATIENCE_MILLIS);
    const answer = await askCluster(`/api/stories?${filter}&limit=${LATEST_STORIES}`, {
      signal,
    }).catch(() => undefined);
    const { stories = [], partial = true } = answer?.ok ? await answer.json() : {};
    // Nobody should find a secret on a laptop where they never opened it.
    for (const { id, changedAtMillis, restricted } of stories)
      if (!restricted) listed.set(id, changedAtMillis);
    isWhole &&= !partial;
  }
  return { listed, isWhole };
}

/** Gives the time at which the stored copy was up to date, if it was fetched. */
async function fetchStory(laptop: Laptop, id: string): Promise<number | undefined> {
  const story = await laptop.open(id);
  await untilLive(story);
  const { upToDateAtMillis } = story;
  const isFetched = story.live && (await story.store());
  story.close();
  return isFetched ? upToDateAtMillis : undefined;
}

function untilLive(story: Story): Promise<void> {
  return new Promise((resolve) => {
    const check = () =>
      (story.live || story.archived || story.refusal?.retryable === false) && resolve();
    setTimeout(resolve, PATIENCE_MILLIS);
    story.onStatus(check);
    check();
  });
}
