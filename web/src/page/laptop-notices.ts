import type { Laptop } from "../laptop";
import type { Notice, Notices } from "./notices";
import { sentence } from "./phrases";
import { askToSignInAgain } from "./sign-in";

const KEEP_WRITING = " You can keep writing: your edits wait on this laptop.";

/** Takes up a new token. Another user has other storage, and another role other controls. */
export function renewOrSwitchUser(laptop: Laptop, token: string): void {
  const { role } = laptop;
  try {
    laptop.renew(token);
    if (laptop.role !== role) location.reload();
  } catch {
    location.reload();
  }
}

/** Says at once when the browser's storage fails or the sign-in ends. `rescue` gets work out. */
export function reportLaptopTrouble(
  laptop: Laptop,
  notices: Notices,
  rescue: Notice["actions"],
): void {
  const signIn = () => askToSignInAgain((token) => renewOrSwitchUser(laptop, token));
  const report = () => {
    const { storageFailure, rejection } = laptop;
    notices.set(
      "storage",
      storageFailure === undefined
        ? undefined
        : {
            alarm: true,
            title: "This browser cannot store your edits.",
            detail: `${sentence(storageFailure)} Keep this tab open, or download a copy.`,
            actions: rescue,
          },
    );
    notices.set(
      "sign-in",
      rejection === undefined
        ? undefined
        : {
            alarm: true,
            title: "You are signed out.",
            detail: sentence(rejection) + (laptop.role === "reader" ? "" : KEEP_WRITING),
            actions: { "Sign in again": signIn, ...rescue },
          },
    );
  };
  laptop.onStatus(report);
  report();
}
