import { type Annotation, isRemake, Remakes, type Story } from "../../laptop";

/** For each story's annotations, how many have been read, and the notes of remade edits among them. */
const notesRead = new WeakMap<readonly Annotation[], { count: number; remakes: Remakes }>();

/** The notes of a story's remade edits. They are read again only if there is a new one. */
export function remakesOf(story: Pick<Story, "annotations">): Remakes {
  const { annotations } = story;
  const read = notesRead.get(annotations);
  const isCurrent = read && !annotations.slice(read.count).some(isRemake);
  const remakes = isCurrent ? read.remakes : new Remakes(story);
  notesRead.set(annotations, { count: annotations.length, remakes });
  return remakes;
}
