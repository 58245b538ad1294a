import type { Author, Story } from "../../laptop";
import { Threads } from "../comments/threads";

/** Gives the user whose words an author's steps are. */
export type WriterOf = (author: Author) => string;

const known = new WeakMap<object, { threads: Threads; suggesters: Map<Author, string> }>();

/** An acceptance is made in the accepter's name, but its words are those of whoever suggested them. */
export function writersIn(story: Story): WriterOf {
  const { history } = story.replica;
  const { threads, suggesters } = known.get(history) ?? {
    threads: new Threads(story),
    suggesters: new Map<Author, string>(),
  };
  known.set(history, { threads, suggesters });
  for (const { claim, writer } of threads.read(Infinity) ? threads.acceptances() : [])
    suggesters.set(claim.author, writer);
  return (author) => suggesters.get(author) ?? author.user;
}
