import { EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { avatar } from "../avatar";
import { button, element, fill, say } from "../element";
import { count, figure } from "../phrases";
import { throttle } from "../throttle";
import type { Pane } from "./side-panel";

const MAX_FACES = 4;
const MAX_ROWS = 200;

/** Who is in the story: a few faces in the masthead, and a list that leads to each caret. */
export class PeoplePane implements Pane {
  readonly title = "Who is here";
  readonly opener = element("button", { type: "button", class: "tool faces" });
  readonly #list = element("ul", { class: "people" });
  readonly #remark = element("p", { class: "remark" });
  readonly element = element("div", {}, this.#list, this.#remark);
  readonly #me: string;
  readonly #story: Story;
  readonly #view: EditorView;
  #faces = "";
  #rows = "";

  constructor(me: string, story: Story, view: EditorView) {
    this.#me = me;
    this.#story = story;
    this.#view = view;
    story.onCompany(throttle(500, () => this.refresh()));
    this.refresh();
  }

  refresh(): void {
    const others = new Set(this.#story.company().map(({ user }) => user));
    others.delete(this.#me);
    const users = [this.#me, ...[...others].sort()];
    this.#drawFaces(users);
    if (this.element.isConnected) this.#drawRows(users);
  }

  #drawFaces(users: string[]): void {
    const shown = users.slice(0, MAX_FACES);
    const drawn = JSON.stringify([shown, users.length]);
    if (drawn === this.#faces) return;
    this.#faces = drawn;
    const rest = users.length - shown.length;
    const more = rest > 0 ? `+${figure(rest)}` : "";
    fill(this.opener, ...shown.map(avatar), more !== "" && element("span", {}, more));
    this.opener.title = `${this.title}: ${figure(users.length)}`;
    this.opener.setAttribute("aria-label", `${this.opener.title} ${more && `(${more})`}`.trim());
  }

  #drawRows(users: string[]): void {
    const drawn = JSON.stringify(users);
    if (drawn === this.#rows) return;
    this.#rows = drawn;
    fill(this.#list, ...users.slice(0, MAX_ROWS).map((user) => this.#row(user)));
    const alone = "Nobody else is here. Send a colleague this page’s address to write together.";
    const unlisted = users.length > MAX_ROWS && `And ${count(users.length - MAX_ROWS, "other")}.`;
    say(this.#remark, users.length === 1 ? alone : unlisted || "Choose a name to see their caret.");
  }

  #row(user: string): HTMLElement {
    const name = user === this.#me ? `${user} (you)` : user;
    return element(
      "li",
      {},
      button({ class: "tool" }, () => this.#scrollTo(user), avatar(user), name),
    );
  }

  #scrollTo(user: string): void {
    const person = this.#story.company().find((each) => each.user === user);
    const position =
      user === this.#me
        ? this.#view.state.selection.main.head
        : person && this.#story.positionOf(person.head);
    if (position === undefined) return;
    this.#view.dispatch({ effects: EditorView.scrollIntoView(position, { y: "center" }) });
  }
}
