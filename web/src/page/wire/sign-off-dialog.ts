import type { EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { openDialog } from "../dialog";
import { element, say } from "../element";
import type { Review } from "../review/review";
import { CopyToApprove } from "./copy-to-approve";
import { type Approval, type Kind, Refusal, type SignOffs } from "./sign-offs";

const WORDING: Record<Kind, { title: string; action: string; effect: string }> = {
  release: {
    title: "Sign off",
    action: "Send to the wire",
    effect: "A sign-off cannot be changed.",
  },
  correction: {
    title: "Correct",
    action: "Send the correction",
    effect: "These words replace those that went out.",
  },
  hold: { title: "Hold", action: "Send the hold", effect: "Tells clients not to use it for now." },
  kill: {
    title: "Kill",
    action: "Send the kill",
    effect: "Tells clients to withdraw it. A kill is final.",
  },
};

export interface Desk {
  story: Story;
  editor: EditorView;
  review: Review;
  signOffs: SignOffs;
}

/** Asks an editor to approve a sign-off, and sends it. It closes once that is saved. */
export function askToSignOff(
  desk: Desk,
  kind: Kind,
  follows: string | undefined,
): HTMLDialogElement {
  const { story, editor, review, signOffs } = desk;
  const { title, action, effect } = WORDING[kind];
  const copy =
    kind === "release" || kind === "correction"
      ? new CopyToApprove(story, editor, review, (clash) => {
          dialog.close();
          review.visit(clash);
        })
      : undefined;
  const reason = element("input", { maxlength: "2000", required: "", dir: "auto" });
  const controls = element(
    "fieldset",
    {},
    ...(copy?.elements ?? []),
    kind !== "release" && element("label", { class: "reason" }, "Reason, for clients", reason),
  );
  const status = element("p", { class: "remark", role: "status" }, effect);
  const style = kind === "kill" ? "button grave" : "button primary";
  const send = element("button", { class: style }, action);
  const form = element(
    "form",
    {},
    controls,
    element("div", { class: "dialog-actions" }, status, send),
  );
  const dialog: HTMLDialogElement = openDialog(copy ? "sign-off" : "brief", title, form);
  dialog.addEventListener("close", () => copy?.close());
  if (!copy) reason.focus();

  // Once it may have reached the desk, only the very same request is sent again.
  let approval: Approval | undefined;
  let isInDoubt = false;
  const attempt = async () => {
    if (copy && !isSecureContext) throw new Refusal("Signing off words needs HTTPS.");
    approval ??= {
      kind,
      follows,
      words: await copy?.words(),
      reason: reason.value.toWellFormed(),
      signedAt: (await signOffs.list()).now,
    };
    await signOffs.send(approval);
  };
  const explain = (failure: unknown) => {
    if (!(failure instanceof Refusal)) isInDoubt = approval !== undefined;
    else if (!isInDoubt) approval = undefined;
    const why = failure instanceof Refusal ? failure.message : "The desk did not answer.";
    const outcome = isInDoubt
      ? "It may have gone out; sending again is safe."
      : "Nothing was sent.";
    say(status, `${why} ${outcome}`);
    status.classList.add("failed");
    controls.disabled = isInDoubt;
    send.disabled = false;
    send.focus();
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    controls.disabled = send.disabled = true;
    status.classList.remove("failed");
    say(status, "Sending…");
    attempt().then(() => dialog.close(), explain);
  });
  return dialog;
}
