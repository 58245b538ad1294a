// Shows a story as it is written, and adds the lines that you type.
// index.html#server=URL&story=STORY&token=TOKEN
import { startLaptop } from "quillhouse-client";

const { server, story: id, token } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
const laptop = await startLaptop({ token, servers: [server] });
const story = await laptop.open(id);

const [text, status] = [document.querySelector("pre")!, document.querySelector("output")!];
const show = () => {
  text.textContent = story.text();
  status.textContent = story.live && story.unsaved === 0 ? "Saved" : "Waiting";
};
story.onChange(show);
story.onStatus(show);
show();

const input = document.querySelector("input")!;
input.addEventListener("change", () => {
  story.insert(story.length, `${input.value}\n`);
  input.value = "";
  show();
});
