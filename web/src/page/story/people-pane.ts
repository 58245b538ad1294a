import { EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { avatar } from "../avatar";
import type { SectionViews } from "../editor/editor";
import { button, element, fill, say } from "../element";
import { count, figure } from "../format";
import { throttle } from "../throttle";
import { caretOf, type Following } from "./following";
import type { Pane } from "./side-panel";

const MAX_FACES = 4;
const MAX_ROWS = 200;
/** With more people than this, the list can be searched. */
const FEW = 12;

/** Who is in the story: a few faces in the top bar, and a list that leads to each caret. */
export class PeoplePane implements Pane {
  readonly title = "Who is here";
  readonly opener = element("button", { type: "button", class: "tool faces" });
  readonly #list = element("ul", { class: "people" });
  readonly #remark = element("p", { class: "remark" });
  readonly #search = element("input", {
    type: "search",
    class: "find-person",
    "aria-label": "Find a colleague",
    placeholder: "Find a colleague",
  });
  readonly element = element("div", {}, this.#search, this.#list, this.#remark);
  readonly #me: string;
  readonly #story: Story;
  readonly #views: SectionViews;
  readonly #following: Following;
  #faces = "";
  #rows = "";

  constructor(me: string, story: Story, views: SectionViews, following: Following) {
    this.#me = me;
    this.#story = story;
    this.#views = views;
    this.#following = following;
    this.#search.addEventListener("input", () => this.refresh());
    story.onPeople(throttle(500, () => this.refresh()));
    this.refresh();
  }

  refresh(): void {
    const others = new Set(this.#story.people().map(({ user }) => user));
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

  #drawRows(everybody: string[]): void {
    const wanted = this.#search.value.trim().toLowerCase();
    const users = everybody.filter((user) => user.toLowerCase().includes(wanted));
    const listed = users.slice(0, MAX_ROWS);
    this.#search.hidden = everybody.length <= FEW && wanted === "";
    say(this.#remark, remarkOn(everybody.length, users.length));
    if (JSON.stringify(listed) === this.#rows) return;
    this.#rows = JSON.stringify(listed);
    fill(this.#list, ...listed.map((user) => this.#row(user)));
  }

  #row(user: string): HTMLElement {
    const name = user === this.#me ? `${user} (you)` : user;
    return element(
      "li",
      {},
      button({ class: "tool" }, () => this.#scrollTo(user), avatar(user), name),
      user !== this.#me &&
        button(
          { class: "button", "aria-label": `Follow ${user}` },
          () => this.#follow(user),
          "Follow",
        ),
    );
  }

  #scrollTo(user: string): void {
    const { body } = this.#views;
    const caret =
      user === this.#me
        ? { view: body, position: body.state.selection.main.head }
        : caretOf(user, this.#story, this.#views);
    caret?.view.dispatch({ effects: EditorView.scrollIntoView(caret.position, { y: "center" }) });
  }

  #follow(user: string): void {
    // Closes the panel, which on a phone hides the text.
    this.opener.click();
    this.#following.start(user);
  }
}

function remarkOn(present: number, found: number): string {
  if (present === 1) {
    return "Nobody else is here. Send a colleague this page’s address to write together.";
  }
  if (found === 0) return "Nobody of that name is here.";
  if (found > MAX_ROWS) return `And ${count(found - MAX_ROWS, "other")}.`;
  return "Choose a name to see their caret.";
}
