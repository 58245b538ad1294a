import { askCluster } from "../api";
import { element, fill } from "../element";
import { count, figure, quoted } from "../format";
import { sentValue } from "./sent-fields";
import { Refusal } from "./sign-offs";
import { confirmation, warning } from "./warning";

/** A flash waits no longer than this to be told whom it reaches. */
const TIMEOUT_MILLIS = 2_000;

interface Answer {
  customers: number;
  reached: number;
  unbought: ("desk" | "language")[];
}

/** Says how many customers have bought an item with these fields, and warns if a field looks wrong. */
export class Reach {
  readonly element = element("div", { class: "warnings" });
  readonly #shown: Promise<void>;
  #hasWarned = false;

  constructor(fields: Record<string, string>) {
    const query = new URLSearchParams();
    for (const name of ["desk", "language"] as const)
      query.set(name, sentValue(fields, name).toWellFormed());
    for (const code of sentValue(fields, "subjects").match(/\d+/g) ?? [])
      query.append("subject", code);
    this.#shown = askCluster(`/api/reach?${query}`, { signal: AbortSignal.timeout(TIMEOUT_MILLIS) })
      .then(async (answer) => {
        if (!answer.ok) throw new Error(`the node answered ${answer.status}`);
        this.#show(await answer.json(), fields);
      })
      .catch(() => this.#remark("The desk could not say how many customers this reaches."));
  }

  /** Call it when the editor presses Send. The result throws a `Refusal` if a warning comes only after that. */
  checkOnceKnown(): () => Promise<void> {
    const hadWarned = this.#hasWarned;
    return async () => {
      await this.#shown;
      if (this.#hasWarned && !hadWarned) throw new Refusal("Look at whom this reaches.");
    };
  }

  #show({ customers, reached, unbought }: Answer, fields: Record<string, string>): void {
    if (customers === 0) return;
    const title = `Reaches ${figure(reached)} of ${count(customers, "customer")}.`;
    const causes = unbought.map((name) => {
      const value = sentValue(fields, name).trim();
      return `Some buy by ${name}, and ${value ? `none buys ${quoted(value)}` : "this story has none"}.`;
    });
    this.#hasWarned = reached === 0 || causes.length > 0;
    if (!this.#hasWarned) this.#remark(title);
    else
      fill(
        this.element,
        warning(title, causes.join(" "), reached === 0 && confirmation("Send it anyway")),
      );
  }

  #remark(words: string): void {
    fill(this.element, element("p", { class: "remark", role: "status" }, words));
  }
}
