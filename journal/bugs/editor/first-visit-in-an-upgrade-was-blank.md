# A first visit during a rolling upgrade gave a blank page

**How it showed.** A load balancer fetched the page from one release, and its script from a node of the
other, which answered 404. Nothing ran, so nothing said so.

**Cause.** Scripts are named by their hash, and a browser's first visit has no service worker.

**Fix.** The page first loads `/retry-load.js`, which every release has under that name. If the script or
the style sheet fails, it loads the page again after a second, and says so meanwhile. The sign-in link
is kept. Inline code would need an exception to the content security policy.

**Test.** `upgrade.test.ts`, "a first visit whose page names another release's…", for both files. It alters
the file's name, and runs only one release.

**Cost.** One more small request on a first visit, beside that for the style sheet. Not measured.
