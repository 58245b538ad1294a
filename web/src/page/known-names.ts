import { askCluster } from "./api";
import { element } from "./element";

const FIELDS: Record<string, string> = { desk: "desks", assignee: "people", writer: "people" };
const FRESH_MILLIS = 10_000;

let latest: { names: Promise<Record<string, string[]>>; millis: number } | undefined;

/** Has the box for a desk or a person offer those that the cluster knows. It still takes any other. */
export function offerKnownNames(input: HTMLInputElement, field: string): void {
  const kind = FIELDS[field];
  if (!kind) return;
  const id = `known-${kind}`;
  input.setAttribute("list", id);
  // Made with the page, or the box would change its role for a screen reader once it had the focus.
  queueMicrotask(() => listWith(id));
  input.addEventListener("focus", async () => {
    const names = (await knownNames())[kind];
    if (names) listWith(id).replaceChildren(...names.map((value) => element("option", { value })));
  });
}

function listWith(id: string): HTMLElement {
  return document.getElementById(id) ?? document.body.appendChild(element("datalist", { id }));
}

function knownNames(): Promise<Record<string, string[]>> {
  if (!latest || Date.now() - latest.millis > FRESH_MILLIS) {
    const names = askCluster("/api/names")
      .then((answer) => (answer.ok ? answer.json() : {}))
      .catch(() => ({}));
    latest = { names, millis: Date.now() };
  }
  return latest.names;
}
