import type { Author, Story } from "../../laptop";
import { Threads } from "../comments/threads";

/** Gives the user whose words an author's steps are. */
export type WriterOf = (author: Author) => string;

const known = new WeakMap<object, { threads: Threads; suggesters: Map<Author, string> }>();

/** An acceptance is made in the accepter's name, but its words are those of whoever suggested them. */
export function writersIn(story: Story): WriterOf {
  const { suggesters } = readIn(story);
  return (author) => suggesters.get(author) ?? author.user;
}

export function threadsIn(story: Story): Threads {
  return readIn(story).threads;
}

function readIn(story: Story) {
  const { history } = story.replica;
  const read = known.get(history) ?? {
    threads: new Threads(story),
    suggesters: new Map<Author, string>(),
  };
  known.set(history, read);
  for (const { claim, writer } of read.threads.read(Infinity) ? read.threads.acceptances() : [])
    read.suggesters.set(claim.author, writer);
  return read;
}
