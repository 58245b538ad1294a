import { button, element } from "./element";

export interface Notice {
  /** An alarm interrupts a screen reader, and is red. */
  alarm: boolean;
  title: string;
  detail: string;
  actions: Record<string, () => void>;
}

/** Messages that float over the foot of the page, so the text never moves. One for each topic. */
export class Notices {
  readonly element = element("section", { class: "notices", "aria-label": "Notices" });
  readonly #shown = new Map<string, { words: string; element: HTMLElement }>();

  /** Shows a notice that the user can dismiss. */
  tell(
    topic: string,
    title: string,
    detail: string,
    { alarm = false, actions }: Partial<Pick<Notice, "alarm" | "actions">> = {},
  ): void {
    const dismiss = () => this.set(topic, undefined);
    this.set(topic, { alarm, title, detail, actions: { ...actions, Dismiss: dismiss } });
  }

  /** Raises an alarm, and keeps the sentences of one with that title which is still shown. */
  addAlarm(topic: string, title: string, detail: string): void {
    const shown = this.#shown.get(topic)?.words;
    const earlier = shown?.startsWith(title) ? shown.slice(title.length) : "";
    const sentences = new Set(`${earlier} ${detail}`.trim().split(/(?<=\.) /));
    this.tell(topic, title, [...sentences].join(" "), { alarm: true });
  }

  /** Shows, replaces or (given nothing) removes the notice on a topic. */
  set(topic: string, notice: Notice | undefined): void {
    const words = notice ? notice.title + notice.detail : undefined;
    const old = this.#shown.get(topic);
    if (old?.words === words) return;
    old?.element.remove();
    this.#shown.delete(topic);
    if (!notice || words === undefined) return;
    const made = element(
      "div",
      { class: "notice", role: notice.alarm ? "alert" : "status" },
      element("p", {}, element("strong", {}, notice.title), " ", notice.detail),
      ...Object.entries(notice.actions).map(([label, act]) =>
        button({ class: "button" }, act, label),
      ),
    );
    this.element.append(made);
    this.#shown.set(topic, { words, element: made });
  }
}
