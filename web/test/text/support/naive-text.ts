import type { Author, Edit, Id, Section } from "../../../src/text";

interface Character {
  id: Id | undefined;
  text: string;
  deleters: Author[];
  left: Character[];
  right: Character[];
}

/** Rules R1 and R2 as they are written: a real tree, with an object for each character. */
export class NaiveText {
  readonly #roots = { body: newRoot(), headline: newRoot(), note: newRoot() };
  readonly #byId = new Map<string, Character>();

  /** Takes edits once each, in an order in which they apply. */
  apply(edit: Edit): void {
    if (edit.kind === "insert") {
      let parent = edit.parent
        ? this.#get(edit.parent.author, edit.parent.number)
        : this.#roots[edit.root as Section];
      [...edit.text].forEach((text, i) => {
        const id = { author: edit.author, number: edit.number + i };
        const child = { id, text, deleters: [], left: [], right: [] };
        parent[i === 0 ? edit.side : "right"].push(child);
        this.#byId.set(`${id.author.key}:${id.number}`, child);
        parent = child;
      });
    } else if (edit.kind === "delete") {
      for (let step = edit.target.from; step < edit.target.to; step++) {
        this.#get(edit.target.author, step).deleters.push(edit.author);
      }
    }
  }

  /** Includes tombstones. */
  characters(section: Section = "body"): Character[] {
    return walk(this.#roots[section]).slice(1);
  }

  text(section: Section = "body"): string {
    return this.characters(section)
      .map(({ text, deleters }) => (deleters.length > 0 ? "" : text))
      .join("");
  }

  /** R1, for a character that `author` types after `count` visible ones. */
  parentAt(
    author: Author,
    section: Section,
    count: number,
  ): { parent: Id | undefined; side: string } {
    const all = walk(this.#roots[section]);
    const left = all.filter(({ deleters }) => deleters.length === 0)[count] as Character;
    return left.id?.author === author || left.right.length === 0
      ? { parent: left.id, side: "right" }
      : { parent: all[all.indexOf(left) + 1]?.id, side: "left" };
  }

  #get(author: Author, number: number): Character {
    return this.#byId.get(`${author.key}:${number}`) as Character;
  }
}

function newRoot(): Character {
  return { id: undefined, text: "", deleters: [], left: [], right: [] };
}

function walk(node: Character, out: Character[] = []): Character[] {
  const isOwn = (child: Character) => child.id?.author === node.id?.author;
  for (const child of node.left.toSorted(byId)) walk(child, out);
  out.push(node);
  for (const child of node.right.filter(isOwn).toSorted(byId).reverse()) walk(child, out);
  for (const child of node.right.filter((each) => !isOwn(each)).toSorted(byId)) walk(child, out);
  return out;
}

/** UTF-8 sorts as code points do. */
function byId(one: Character, other: Character): number {
  const [a, b] = [one.id as Id, other.id as Id];
  return (
    Buffer.compare(Buffer.from(a.author.user), Buffer.from(b.author.user)) ||
    Buffer.compare(Buffer.from(a.author.nonce), Buffer.from(b.author.nonce)) ||
    a.number - b.number
  );
}
