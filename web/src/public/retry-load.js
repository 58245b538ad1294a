// During an upgrade, a load balancer can fetch the page from one release and its files from another,
// which lacks them. Every release has this file under this name, so it is there to try again.
const RETRY_MILLIS = 1_000;
/** The editor works without its style sheet, so it must not be loaded again for ever. */
const MAX_STYLE_RETRIES = 5;

addEventListener(
  "error",
  ({ target }) => {
    if (!(target instanceof Element)) return;
    // Only the page's own files count: an extension's or a proxy's may fail at every load.
    if (target.matches("script[src^='/assets/']")) {
      document.body.append("The editor did not load. Trying again…");
      setTimeout(() => location.reload(), RETRY_MILLIS);
    } else if (target.matches("link[rel=stylesheet][href^='/assets/']")) {
      const retries = Number(sessionStorage.getItem("style-retries"));
      if (retries >= MAX_STYLE_RETRIES) return;
      sessionStorage.setItem("style-retries", String(retries + 1));
      const timer = setTimeout(() => location.reload(), RETRY_MILLIS);
      // Not under somebody who has begun to write.
      addEventListener("keydown", () => clearTimeout(timer), true);
    }
  },
  true,
);

// So the page's only script is the one whose name tells which build a tab runs.
document.currentScript.remove();
