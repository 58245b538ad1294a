import { button, type Child, element } from "./element";
import { masthead } from "./masthead";
import { providerName, signInHere, signInInAnotherWindow } from "./provider";
import { keepToken, onNewToken, tokenIn } from "./token";

function signInForm(onToken: (token: string) => void, ...otherButtons: Child[]): HTMLElement {
  const input = element("input", { required: "", autocomplete: "off", spellcheck: "false" });
  const form = element(
    "form",
    { class: "sign-in" },
    element("label", {}, "Sign-in link or token", input),
    element("button", { class: "button primary" }, "Sign in"),
    ...otherButtons,
  );
  input.addEventListener("input", () => input.setCustomValidity(""));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const token = tokenIn(input.value);
    if (token === undefined) {
      input.setCustomValidity("That is not a Quillhouse link or token.");
      input.reportValidity();
      return;
    }
    keepToken(token);
    onToken(token);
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
    document.body.replaceChildren(
      masthead(),
      element(
        "main",
        { class: "message" },
        element("h1", {}, heading),
        withProvider(
          element(
            "div",
            {},
            element("p", {}, "Follow the link that you were given, or paste it here."),
            signInForm(resolve),
          ),
          signInHere,
        ),
      ),
    );
  });
}

/** Asks for a new token over the page, which stays as it is. */
export function askToSignInAgain(onToken: (token: string) => void): void {
  const dialog: HTMLDialogElement = element(
    "dialog",
    { "aria-labelledby": "sign-in-again" },
    element("h2", { id: "sign-in-again" }, "Sign in again"),
    element("p", {}, "Your unsaved edits are sent as soon as you have."),
    withProvider(
      signInForm(
        (token) => {
          dialog.close();
          onToken(token);
        },
        button({ class: "button" }, () => dialog.close(), "Cancel"),
      ),
      signInInAnotherWindow,
    ),
  );
  onNewToken(() => dialog.close());
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}
