import type { Story } from "../../laptop";
import { Threads } from "../comments/threads";

/** For each burst that accepted a suggestion, who had suggested it. */
export function suggestersByBurst(story: Story): Map<number, string> {
  const threads = new Threads(story);
  threads.read(Infinity);
  const { logs } = story.replica.history;
  return new Map(
    threads
      .acceptances()
      .map(({ claim, writer }) => [logs.of(claim.author).burstOf(claim.number), writer]),
  );
}
