/**
 * The editor is two thirds of the page's code, and a script of its own. So signing in and the story list do
 * not wait for it. Every page asks for it at once, since later the network or this release may be gone.
 */
const script = import("./story-page");
script.catch(console.warn);

const RETRY_MILLIS = 1_000;

/** If it does not come, the page loads again, as `retry-load.js` has it do for the first script. */
export function editorScript(): typeof script {
  return script.catch(() => {
    document.body.append("The editor did not load. Trying again…");
    return new Promise<never>(() => setTimeout(() => location.reload(), RETRY_MILLIS));
  });
}
