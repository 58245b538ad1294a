import type { Laptop, Story } from "../../laptop";
import { ask } from "../confirm-dialog";
import { keepOpen, openDialog } from "../dialog";
import { button, element, fill, say } from "../element";
import { quoted } from "../format";
import { copies, noteCopy } from "../offline/copies";
import { type Member, memberOf } from "../story/member";
import { throttle } from "../throttle";
import { type List, request } from "./access-list";
import { isPrivateId } from "./private-ids";

const LEVELS = { read: "May read", write: "May write", manage: "May manage" };
const KINDS = { users: "Person", groups: "Group" };
type Kind = keyof typeof KINDS;

/**
 * Says whether the story is restricted, and opens the dialog that changes that. A user who may only read
 * has other controls, so the page loads again when that changes.
 */
export function accessButton(laptop: Laptop, story: Story, member: Member): HTMLElement {
  const control = button({ class: "tool" }, () => void showAccess(laptop, story));
  const show = (isRestricted: boolean) => {
    say(control, isRestricted ? "Restricted" : "All staff");
    control.classList.toggle("restricted", isRestricted);
  };
  let known = copies().get(story.id)?.isReadOnly ? -1 : 0;
  const follow = async () => {
    const count = story.statementCount;
    if (count === known || !story.live) return;
    const { restricted, yours } = await request(story, "GET");
    show(restricted);
    noteCopy(laptop.user, story.id, { isReadOnly: restricted && yours === "read" });
    if (memberOf(laptop, story.id).mayWrite === member.mayWrite) known = count;
    else if (story.unstored === 0) location.reload();
  };
  show(isPrivateId(story.id) || story.statementCount > 0);
  const followNow = () => void follow().catch(console.warn);
  const followSoon = throttle(1_000, followNow);
  // The first time is at once, or the user would begin to type what cannot be saved.
  const stop = story.onStatus(() => {
    if (!story.live) return;
    stop();
    followNow();
  });
  story.onArrival(followSoon);
  story.onStatus(followSoon);
  followSoon();
  return control;
}

async function showAccess(laptop: Laptop, story: Story): Promise<void> {
  const status = element("p", { class: "remark", role: "status" }, "Looking…");
  const rows = element("fieldset", { class: "access-rows" });
  const actions = element("div", { class: "dialog-actions" }, status);
  const form = element("form", {}, rows, actions);
  const dialog = openDialog("brief", "Who may use this story", form);
  const fail = (failure: Error) => {
    say(status, failure.message);
    status.classList.add("failed");
  };
  const change = (method: string, list?: List) => {
    say(status, "Saving…");
    keepOpen(
      form,
      request(story, method, list, tag).then(() => dialog.close()),
    ).catch(fail);
  };
  const openToAll = async () => {
    const effect = "Everybody will see its history and its comments too, with all deleted words.";
    if (await ask("Open it to all staff?", [effect], "Keep it restricted", "Open it"))
      change("DELETE");
  };

  const access = await request(story, "GET").catch(fail);
  if (!access) return;
  const { tag } = access;
  const list = access.restricted ? access : { users: { [laptop.user]: "manage" }, groups: {} };
  const add = button(
    { class: "button" },
    () => {
      const row = rowFor("users", "", "write");
      add.before(row);
      row.querySelector("input")?.focus();
    },
    "Add a name",
  );
  fill(
    rows,
    ...(["users", "groups"] as const).flatMap((kind) =>
      Object.entries(list[kind]).map(([name, level]) => rowFor(kind, name, level)),
    ),
    add,
  );
  rows.disabled = laptop.role === "reader" || (access.restricted && access.yours !== "manage");
  say(
    status,
    access.restricted ? "Nobody else can find or open it." : "For now all staff can open it.",
  );
  if (rows.disabled) return;
  if (access.restricted) actions.append(button({ class: "button" }, openToAll, "Open to all…"));
  actions.append(element("button", { class: "button primary" }, "Restrict to these"));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const next = { users: levelsIn(form, "users"), groups: levelsIn(form, "groups") };
    const effect = `You are signed in as ${quoted(laptop.user)}, and names must match exactly, capitals too. Unless a group of yours may manage it, you cannot undo this.`;
    if (
      stillManages(laptop.user, list, next) ||
      (await ask("Give up managing this story?", [effect], "Check the names", "Restrict it anyway"))
    )
      change("PUT", next);
  });
}

/** The page does not know the user's groups, so it counts on them only if all that managed still do. */
function stillManages(user: string, old: List, next: List): boolean {
  const groups = Object.keys(old.groups).filter((name) => old.groups[name] === "manage");
  const byGroup =
    old.users[user] !== "manage" && groups.every((name) => next.groups[name] === "manage");
  return next.users[user] === "manage" || byGroup;
}

function rowFor(kind: Kind, name: string, level: string): HTMLElement {
  const row = element(
    "div",
    {},
    choice("Kind", KINDS, kind),
    element("input", {
      name: "Name",
      "aria-label": "Name",
      value: name,
      required: "",
      autocapitalize: "none",
    }),
    choice("Level", LEVELS, level),
    button({ class: "tool" }, () => row.remove(), "Remove"),
  );
  return row;
}

function choice(name: string, labels: Record<string, string>, chosen: string): HTMLElement {
  const options = Object.entries(labels).map(([value, label]) =>
    element("option", { value }, label),
  );
  const select = element("select", { name, "aria-label": name }, ...options);
  select.value = chosen;
  return select;
}

function levelsIn(form: HTMLFormElement, kind: Kind): Record<string, string> {
  const all = (name: string) => new FormData(form).getAll(name).map(String);
  const [kinds, levels] = [all("Kind"), all("Level")];
  return Object.fromEntries(
    all("Name").flatMap((name, row) =>
      kinds[row] === kind ? [[name.trim(), levels[row] ?? ""]] : [],
    ),
  );
}
