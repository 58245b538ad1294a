import { type Author, parseId, type Story } from "../../laptop";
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
  for (const { accepted, comment } of threads.read(Infinity) ? threads.inTurn("resolved") : [])
    if (accepted) suggesters.set(parseId(accepted.key).author, comment.user);
  return (author) => suggesters.get(author) ?? author.user;
}
