import { parseId, type Story } from "../../laptop";
import { Threads } from "../comments/threads";

/** For each burst that accepted a suggestion, who had suggested it. */
export function suggestersByBurst(story: Story): Map<number, string> {
  const threads = new Threads(story);
  threads.read(Infinity);
  return new Map(
    threads.inTurn("resolved").flatMap(({ accepted, comment }) => {
      if (!accepted) return [];
      const { author, number } = parseId(accepted.key);
      return [[story.replica.history.logs.of(author).burstOf(number), comment.user]];
    }),
  );
}
