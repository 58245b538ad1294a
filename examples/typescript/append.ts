// Adds a line to a story, waits until that is saved, and prints the story.
// QUILLHOUSE_TOKEN=... node append.js URL STORY LINE
import { startLaptop } from "quillhouse-client";

const [server, id, line] = process.argv.slice(2);
const laptop = await startLaptop({ token: process.env.QUILLHOUSE_TOKEN ?? "", servers: [server] });
try {
  const story = await laptop.open(id);
  await laptop.upToDate(story);
  story.insert(story.length, `${line}\n`);
  await laptop.saved(story);
  process.stdout.write(story.text());
} finally {
  await laptop.stop();
}
