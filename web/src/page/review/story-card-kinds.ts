import type { Story } from "../../laptop";
import { describeChange } from "../comments/described-change";
import { names } from "../format";
import type { CrossedAnswer } from "./crossed-answers";
import type { StoryAlert } from "./review-annotations";
import type { StoryCard } from "./story-cards";
import { shortened } from "./tracked-passage";
import { threadsIn } from "./writers";

export function alertCard({ kind, steps, of }: StoryAlert): StoryCard {
  switch (kind) {
    case "returned":
      return {
        title: "Edits came back after a restore",
        steps: [steps],
        why: () =>
          `${steps.author.user}’s laptop returned edits that the backup lacked, after the story had changed again. What was written twice may now be there twice. Read the story through.`,
      };
    case "successor":
      return {
        title: "This story replaces an archived one",
        steps: [steps],
        why: () =>
          `Its text was copied from “${shortened(of)}”, and any cards that were open there did not come with it. Read the story through.`,
      };
  }
}

export function crossedAnswerCard(
  story: Story,
  { thread, wording, acceptance, rejections }: CrossedAnswer,
): StoryCard {
  const parts = () => threadsIn(story).find(thread)?.wordings.find(wording)?.parts ?? [];
  const rejecters = names([...new Set(rejections.map(({ author }) => author.user))]);
  return {
    title: "A rejected suggestion is in the story",
    steps: [acceptance, ...rejections],
    why: () =>
      `${rejecters} rejected ${thread.author.user}’s suggestion${parts().length > 0 ? ` to ${describeChange(parts())}` : ""}. ${acceptance.author.user} accepted it, and may not have known that. Change the words back if they are wrong.`,
    place: () => {
      const character = story.replica.history.lastTouched(acceptance.author)?.character;
      return character && story.replica.rangeOf(character, character);
    },
  };
}
