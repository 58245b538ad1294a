import { button, type Child, element } from "./element";
import { changeToken, providerName, signInHere, signInInAnotherWindow } from "./oidc-provider";
import { isAccepted } from "./sign-in-link";
import { currentToken, isTokenDurable, onNewToken, onTokenDurable, tokenIn } from "./token";
import { topBar } from "./top-bar";

const COMPLAINT_MILLIS = 3_000;
const SIGN_OUT_UNFINISHED =
  "This browser has not yet stored the sign-out, so a crash could undo it. Wait, or quit the browser before you leave.";

function signInForm(...otherButtons: Child[]): HTMLElement {
  const input = element("input", { required: "", autocomplete: "off", spellcheck: "false" });
  const form = element(
    "form",
    { class: "sign-in" },
    element("label", {}, "Sign-in link or token", input),
    element("button", { class: "button primary" }, "Sign in"),
    ...otherButtons,
  );
  input.addEventListener("input", () => input.setCustomValidity(""));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const token = tokenIn(input.value);
    const accepted = token === undefined ? false : await isAccepted(token);
    if (accepted) return changeToken(token);
    input.setCustomValidity(
      accepted === false
        ? "That is not a link or token for this desk, or it has expired."
        : "The desk cannot be reached to check it. Try again when you are online.",
    );
    input.reportValidity();
    // Clear the error, or the browser would not let the same token be submitted again.
    if (accepted === undefined) setTimeout(() => input.setCustomValidity(""), COMPLAINT_MILLIS);
  });
  return form;
}

/** Offers the agency's provider first, as soon as a node says that there is one. */
function withProvider(form: HTMLElement, signIn: () => void): HTMLElement {
  providerName().then((name) => {
    if (name === undefined) return;
    const offer = button({ class: "button primary" }, signIn, `Sign in with ${name}`);
    const fold = element("details", {}, element("summary", {}, "Use a link or token instead"));
    form.replaceWith(element("div", { class: "provider" }, offer, fold));
    fold.append(form);
    offer.focus();
  });
  return form;
}

/** Fills the page with a request to sign in, until the user has. */
export function askToSignIn(heading = "Sign in to the desk"): Promise<string> {
  return new Promise((resolve) => {
    onNewToken(resolve);
    const title = element("h1", {}, heading);
    const warning = element("p", { role: "alert" }, SIGN_OUT_UNFINISHED);
    const refresh = () => {
      // Somebody who saw the usual page would walk away from a shared computer.
      const isUnfinished = currentToken() === undefined && !isTokenDurable();
      title.textContent = isUnfinished ? "Still signing out" : heading;
      warning.hidden = !isUnfinished;
    };
    onTokenDurable(refresh);
    refresh();
    document.body.replaceChildren(
      topBar(),
      element(
        "main",
        { class: "message" },
        title,
        warning,
        withProvider(
          element(
            "div",
            {},
            element("p", {}, "Follow the link that you were given, or paste it here."),
            signInForm(),
          ),
          signInHere,
        ),
      ),
    );
  });
}

/** Asks for a new token over the page, which stays as it is. */
export function askToSignInAgain(): void {
  const dialog: HTMLDialogElement = element(
    "dialog",
    { "aria-labelledby": "sign-in-again" },
    element("h2", { id: "sign-in-again" }, "Sign in again"),
    element("p", {}, "Your unsaved edits are sent as soon as you have."),
    withProvider(
      signInForm(button({ class: "button" }, () => dialog.close(), "Cancel")),
      signInInAnotherWindow,
    ),
  );
  onNewToken(() => dialog.close());
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}
