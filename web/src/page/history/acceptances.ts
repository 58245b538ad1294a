import { decodeComment, type Story } from "../../laptop";

/** For each burst that accepted a suggestion, who had suggested it. */
export function suggestersByBurst({ annotations, replica }: Story): Map<number, string> {
  return new Map(
    annotations.flatMap(({ author, number, body }) => {
      const event = decodeComment(body);
      if (event?.kind !== "accept") return [];
      return [[replica.history.logs.of(author).burstOf(number), event.thread.author.user]];
    }),
  );
}
