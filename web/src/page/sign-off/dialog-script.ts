import type { askToSignOff as ask } from "./sign-off-dialog";

/**
 * The sign-off's dialog is a script of its own, to keep the editor's within its budget. An editor's
 * page fetches it once the story is on screen, since later the network or this release may be gone.
 */
export const dialogScript = () => import("./sign-off-dialog");

export function askToSignOff(...request: Parameters<typeof ask>): void {
  dialogScript().then(
    (script) => script.askToSignOff(...request),
    () =>
      request[0].notices.tell("sign-off", "The sign-off did not load.", "Load this page again."),
  );
}
