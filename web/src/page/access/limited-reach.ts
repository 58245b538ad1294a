import { decodeComment, type Story } from "../../laptop";
import { names } from "../format";
import type { Notices } from "../notices";
import { type List, request } from "./access-list";
import { isPrivateId } from "./private-ids";

/** Something that the user does to get another's attention. */
interface Call {
  readonly noun: string;
  /** Whether it surely reaches its people, if these users have access. */
  reaches(users: string[]): boolean;
}

/** Says who will see it, when the user hands in or assigns a restricted story, or names somebody in it. */
export function warnOfLimitedReach(user: string, story: Story, notices: Notices): void {
  const warn = async ({ noun, reaches }: Call) => {
    const tell = (title: string, whom: string) =>
      notices.tell("reach", title, `Your ${noun} reaches only ${whom}.`);
    try {
      const list = await listOf(user, story);
      if (!list || reaches(Object.keys(list.users))) return;
      const users = Object.keys(list.users).map((name) => (name === user ? "you" : name));
      const groups = Object.keys(list.groups).map((name) => `the group ${name}`);
      tell("This story is restricted.", names([...users, ...groups]));
    } catch {
      tell("This story may be restricted.", "those who have access");
    }
  };
  const lengths = () => [story.replica.history.nonTextEdits.length, story.annotations.length];
  let read = lengths();
  const look = () => {
    const edits = [
      ...story.replica.history.nonTextEdits.slice(read[0]).filter(({ kind }) => kind === "field"),
      ...story.annotations.slice(read[1]),
    ];
    read = lengths();
    for (const edit of edits.filter(({ author }) => author.user === user)) {
      const call =
        edit.kind === "field"
          ? callBy(edit.name, edit.value)
          : edit.kind === "annotation" && callIn(edit.body);
      if (call) void warn(call);
    }
  };
  story.onStatus(look);
}

/** Undefined if the story is open to all. */
async function listOf(user: string, story: Story): Promise<List | undefined> {
  if (story.statementCount === 0)
    return isPrivateId(story.id) ? { users: { [user]: "manage" }, groups: {} } : undefined;
  const access = await request(story, "GET");
  return access.restricted ? access : undefined;
}

function callBy(field: string, value: string): Call | undefined {
  // A list does not say who is an editor.
  if (field === "state" && value === "ready") return { noun: "hand-in", reaches: () => false };
  if (field !== "assignee" || value === "") return undefined;
  return { noun: "assignment", reaches: (users) => users.includes(value) };
}

function callIn(annotation: string): Call | undefined {
  const event = decodeComment(annotation);
  const mentions =
    event && "text" in event && !("replaces" in event && event.replaces)
      ? event.text.split("@").slice(1)
      : [];
  const isOf = (name: string, words: string) =>
    words.startsWith(name) && !/^[\p{L}\p{N}]/u.test(words.slice(name.length));
  const reaches = (users: string[]) =>
    mentions.every((words) => users.some((name) => isOf(name, words)));
  return mentions.length > 0 ? { noun: "comment", reaches } : undefined;
}
