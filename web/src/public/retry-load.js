// During an upgrade, a load balancer can fetch the page from one release and its files from another,
// which lacks them. Every release has this file under this name, so it is there to try again.
const RETRY_MILLIS = 1_000;

addEventListener(
  "error",
  ({ target }) => {
    if (!(target instanceof Element && target.matches("script, link[rel=stylesheet]"))) return;
    if (target.matches("script")) document.body.append("The editor did not load. Trying again…");
    setTimeout(() => location.reload(), RETRY_MILLIS);
  },
  true,
);
