import type { Laptop, Story } from "../../laptop";
import { ask } from "../confirm-dialog";
import { button, type Child, element, fill } from "../element";
import { names } from "../format";
import type { Notices } from "../notices";
import type { SignOffHistory } from "../sign-off/sign-off-history";
import { stateTag } from "../state-tag";

/**
 * The story's state, and the buttons that hand it in, spike it and bring it back. A spiked
 * story can still be edited, so a spike never strands what somebody wrote offline.
 */
export class StateControls {
  readonly #words = element("span", { class: "remark", role: "status" });
  readonly #buttons = element("span", { class: "buttons" });
  readonly element = element(
    "div",
    { class: "state-controls", role: "group", "aria-label": "State of the story" },
    this.#words,
    this.#buttons,
  );
  readonly #laptop: Laptop;
  readonly #story: Story;
  readonly #wire: SignOffHistory;
  readonly #notices: Notices;
  readonly #mayWrite: boolean;
  #shown = "";

  constructor(
    laptop: Laptop,
    story: Story,
    wire: SignOffHistory,
    notices: Notices,
    mayWrite: boolean,
  ) {
    this.#mayWrite = mayWrite;
    this.#laptop = laptop;
    this.#story = story;
    this.#wire = wire;
    this.#notices = notices;
    const refresh = () => this.#refresh();
    story.onFields(refresh);
    story.onArrival(refresh);
    laptop.onStatus(refresh);
    wire.onChange(refresh);
    refresh();
  }

  get #isOnWire(): boolean {
    return (this.#wire.items ?? []).some(({ state }) => ["released", "embargoed"].includes(state));
  }

  #refresh(): void {
    const { state } = this.#story;
    const shows = [
      state,
      this.#byWhom(),
      this.#laptop.role,
      state === "spiked" && this.#isOnWire,
    ].join();
    if (shows === this.#shown) return;
    this.#shown = shows;
    const hadFocus = this.element.contains(document.activeElement);
    fill(this.#words, stateTag(state) || "Draft", " ", this.#byWhom());
    fill(this.#buttons, ...this.#actions());
    // Not on a button: after a colleague's change, the next key would undo it.
    if (hadFocus) {
      this.element.tabIndex = -1;
      this.element.focus();
    }
    this.#warnIfSpiked();
  }

  #byWhom(): string {
    const { state, spikedBy, handIns } = this.#story;
    if (state === "spiked") return `by ${spikedBy.join(", ")}`;
    const users = new Set(handIns.map(({ author }) => author.user));
    return state === "ready" ? `from ${[...users].sort().join(", ")}` : "";
  }

  #actions(): Child[] {
    const { isEditor } = this.#laptop;
    const story = this.#story;
    const action = (label: string, act: () => void) => button({ class: "button" }, act, label);
    if (!this.#mayWrite) return [];
    if (story.state === "spiked")
      return [isEditor && action("Bring it back", () => story.setState("draft"))];
    return [
      story.state === "draft"
        ? action("Ready for the desk", () => story.setState("ready"))
        : action("Back to draft", () => story.setState("draft")),
      isEditor && button({ class: "tool" }, () => void this.#spike(), "Spike"),
    ];
  }

  async #spike(): Promise<void> {
    const explanation = [
      "Spiking it tells clients nothing, and does not stop an embargoed item from going out. To withdraw it, kill it in the Wire panel.",
    ];
    const title = "This story is on the wire";
    if (!this.#isOnWire || (await ask(title, explanation, "Leave it", "Spike it anyway")))
      this.#story.setState("spiked");
  }

  /** The header scrolls away, and nobody should go on writing a spiked story unawares. */
  #warnIfSpiked(): void {
    const { state, spikedBy } = this.#story;
    const { user, isEditor } = this.#laptop;
    const dismiss = () => this.#notices.set("spiked", undefined);
    if (state !== "spiked") {
      dismiss();
      return;
    }
    const detail = this.#isOnWire
      ? "It is still on the wire, and stays on the desk until an editor kills it."
      : "It has left the desk’s list. Edits are still saved, and an editor can bring it back.";
    // This laptop keeps a former editor's spike, whether or not a node ever took it.
    const mayBeUnsent = !isEditor && spikedBy.every((each) => each === user);
    this.#notices.set("spiked", {
      alarm: this.#isOnWire,
      title: `Spiked by ${names(spikedBy)}.`,
      detail: mayBeUnsent
        ? "You are no longer an editor, so this counts only if it reached the desk while you were."
        : detail,
      actions: { Dismiss: dismiss },
    });
  }
}
