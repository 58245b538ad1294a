import { isolateHistory, redoDepth, undoDepth } from "@codemirror/commands";
import {
  type EditorState,
  type StateCommand,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import fc from "fast-check";
import { expect, test } from "vitest";
import type { LocalStory } from "../../src/laptop/local-story";
import { Story } from "../../src/laptop/story";
import { StoryBinding } from "../../src/page/editor/story-binding";
import { myHistory, nextReversal } from "../../src/page/editor/undo";
import { setLook, toggle } from "../../src/page/formatting/commands";
import { keptFormatting } from "../../src/page/formatting/kept-formatting";
import { restoredFormatting } from "../../src/page/history/restore-formatting";
import { restoration } from "../../src/page/history/restore-passage";
import { Timeline } from "../../src/page/history/timeline";
import { insertion } from "../../src/page/paste/insertion";
import {
  Author,
  htmlOf,
  ON,
  Replica,
  type SectionChange,
  STYLES,
  spansBetween,
} from "../../src/text";
import { lacking } from "../text/support/random-writers";
import { redoMine, undoMine } from "./support/whole-undo";

const [ANA, BEN] = ["ana", "ben"].map((user) => Author.of(user, "0".repeat(16))) as [
  Author,
  Author,
];

/** The page's editor with its undo and its formatting, on a formatted story, with no DOM. */
class Page {
  readonly #replica = new Replica();
  readonly #binding: StoryBinding;
  readonly story: Story;
  readonly view = this as unknown as EditorView;
  state: EditorState;
  millis = 1_000;
  readonly rebases: { follow(caret: unknown): unknown }[] = [];

  constructor() {
    const replica = this.#replica;
    const local = {
      replica,
      room: { inserted: Infinity, pieces: Infinity },
      rebases: this.rebases,
      presence: { here() {} },
      fieldListeners: { tell() {} },
      edit: (make: (author: Author, seconds: number) => void) => make(ANA, 0),
      transact: (make: () => void) => replica.transact(ANA, 0, make),
    };
    const story = new Story(local as unknown as LocalStory, () => {});
    story.insert(0, "Head\nIt cost 106 😀, police say.\nOne m2\nTwo\n\nEnd.");
    for (const [from, to, style] of [
      [0, 4, "subhead"],
      [8, 16, "bold"],
      [15, 16, "superscript"],
      [38, 39, "superscript"],
      [33, 43, "number"],
    ] as const)
      story.mark({ from, to, style, value: ON });
    this.story = story;
    this.#binding = new StoryBinding(story, expect.unreachable, [keptFormatting(story), myHistory]);
    this.state = this.#binding.freshState();
  }

  /** The history's depth may also count steps that an undo would not take. */
  get canUndo(): boolean {
    return nextReversal(this.state, "undo").length > 0;
  }

  get shown(): string[] {
    return [this.state.doc.toString(), htmlOf(this.story.formatted())];
  }

  dispatch(first: TransactionSpec, second: TransactionSpec = {}): void {
    const annotations = [
      first.annotations ?? [],
      second.annotations ?? [],
      Transaction.time.of(this.millis),
    ].flat();
    this.#binding.dispatch([this.state.update({ ...first, ...second, annotations })], this.view);
  }

  update(transactions: readonly Transaction[]): void {
    this.state = transactions.at(-1)?.state ?? this.state;
  }

  run(command: StateCommand): void {
    command({ state: this.state, dispatch: (each) => this.#binding.dispatch([each], this.view) });
  }

  colleagueTypes(at: number, text: string): void {
    const [other, changes] = [new Replica(), [] as SectionChange[]];
    for (const edit of lacking(other, this.#replica)) other.apply(edit, []);
    other.insert(BEN, at, text, 0);
    for (const edit of lacking(this.#replica, other)) this.#replica.apply(edit, changes);
    this.#binding.receive(changes, this.view);
  }

  /** Returns what restores the story as it is now, as History would. */
  version(): (whileOpen?: () => void) => void {
    const { story } = this;
    const timeline = new Timeline(story);
    const [runs, old] = [timeline.runsAt(timeline.revisions.length - 1), story.formatted()];
    return (whileOpen) => {
      const listed = story.version();
      whileOpen?.();
      const restored = restoration(story, listed, runs);
      const changes = this.state.changes(restored.changes);
      const styles = restoredFormatting(story, listed, this.state, changes, restored, old);
      this.dispatch(
        { ...styles, changes, selection: { anchor: 0 } },
        { annotations: isolateHistory.of("full") },
      );
    };
  }
}

const action = fc.record({
  kind: fc.constantFrom(
    "type",
    "back",
    "forward",
    "format",
    "paste",
    "move",
    "replace",
    "restore",
    "undo",
  ),
  /** With none, it follows the last action at once and in its place, so that they may be one step. */
  selection: fc.option(fc.tuple(fc.nat(60), fc.nat(20)), { freq: 3 }),
  drawn: fc.nat(59),
  text: fc.constantFrom<string>("x", "6", "\n", "7 😀", "a\nb\n"),
});
type Action = typeof action extends fc.Arbitrary<infer Value> ? Value : never;

function edit(page: Page, { kind, selection, drawn, text }: Action): void {
  const all = page.state.doc.toString();
  const places = [...[...all.matchAll(/./gsu)].map(({ index }) => index), all.length];
  const place = (index: number) => places[Math.max(0, index)] ?? all.length;
  if (selection) {
    const start = selection[0] % places.length;
    page.millis += 1_000;
    page.dispatch({ selection: { anchor: place(start), head: place(start + selection[1]) } });
  }
  const { state } = page;
  const { from, to, empty } = state.selection.main;
  const elsewhere = place(drawn % places.length);
  if (kind === "type")
    page.dispatch(state.replaceSelection(text), {
      userEvent: text.includes("\n") ? "input" : "input.type",
    });
  if (kind === "back" || kind === "forward") {
    const other = empty
      ? place(places.indexOf(from) + (1 + (drawn % 4)) * (kind === "back" ? -1 : 1))
      : to;
    page.dispatch({
      changes: { from: Math.min(from, other), to: Math.max(from, other) },
      userEvent: "delete",
    });
  }
  if (kind === "format") {
    const style = STYLES[drawn % STYLES.length] ?? "link";
    if (style === "link") setLook(page.story, page.view, { from, to }, style, `tel:${drawn}`);
    else toggle(page.story, page.view, style);
  }
  if (kind === "paste") {
    const end = place(places.indexOf(elsewhere) + 11);
    const spans = spansBetween(page.story.formatted().spans, elsewhere, end, 0);
    page.dispatch(
      insertion(page.story, state, { from, to }, { text: all.slice(elsewhere, end), spans }, false),
      { userEvent: "input.paste" },
    );
  }
  if (kind === "move" && (elsewhere < from || to < elsewhere))
    page.dispatch({
      changes: [
        { from, to },
        { from: elsewhere, insert: all.slice(from, to) },
      ],
      userEvent: "move.drop",
    });
  if (kind === "replace") {
    const changes = [...all.matchAll(drawn % 2 ? /[o6]/g : /[\ne]/g)].map(({ index }) => ({
      from: index,
      to: index + 1,
      insert: text,
    }));
    page.dispatch({ changes, userEvent: "input.replace.all" });
  }
}

test("undo, redo and a restore give exactly the earlier text and formatting", () => {
  fc.assert(
    fc.property(fc.array(action, { maxLength: 14, size: "max" }), (actions) => {
      const page = new Page();
      const depth = () => undoDepth(page.state);
      const byDepth = [page.shown];
      const versions: { shown: string[]; restore(): void }[] = [];
      const undo = () => {
        page.run(undoMine);
        expect(page.shown).toEqual(byDepth[depth()]);
      };
      for (const each of actions) {
        versions.push({ shown: page.shown, restore: page.version() });
        const version = versions[each.drawn % versions.length];
        if (each.kind === "restore") {
          version?.restore();
          expect(page.shown).toEqual(version?.shown);
        } else if (each.kind === "undo") undo();
        else edit(page, each);
        byDepth[depth()] = page.shown;
      }

      const byRedos: string[][] = [];
      const first = redoDepth(page.state);
      for (byRedos[first] = page.shown; page.canUndo; byRedos[redoDepth(page.state)] = page.shown)
        undo();
      expect(page.shown).toEqual(byDepth[0]);
      for (const command of [redoMine, undoMine])
        for (let taken = first + 1; taken < byRedos.length; taken++) {
          page.run(command);
          expect(page.shown).toEqual(byRedos[redoDepth(page.state)]);
        }
    }),
    { numRuns: 1_000 },
  );
});

test("so does undo after a rebase, when it may not go by ids", () => {
  fc.assert(
    fc.property(fc.array(action, { maxLength: 14, size: "max" }), (actions) => {
      const page = new Page();
      const byDepth = [page.shown];
      for (const each of actions) {
        edit(page, each);
        // The page makes Replace all a step of its own.
        if (each.kind === "replace") page.millis += 1_000;
        byDepth[undoDepth(page.state)] = page.shown;
      }
      page.rebases.push({ follow: (caret) => caret });

      while (page.canUndo) {
        page.run(undoMine);
        expect(page.shown).toEqual(byDepth[undoDepth(page.state)]);
      }
      expect(page.shown).toEqual(byDepth[0]);
    }),
    { numRuns: 1_000 },
  );
});

test("two undos bring a raised figure back, though a colleague has typed meanwhile", () => {
  const page = new Page();
  edit(page, { kind: "back", selection: [13, 3], drawn: 0, text: "" });
  page.colleagueTypes(13, "over ");
  edit(page, { kind: "back", selection: [5, 16], drawn: 0, text: "" });
  page.colleagueTypes(5, "So. ");

  page.run(undoMine);
  page.run(undoMine);

  expect(page.shown[1]).toContain("10<sup>6</sup>");
});

test.each(["back", "format"] as const)(
  "a restore reverses %s on a raised figure, though a colleague types while History is open",
  (kind) => {
    const page = new Page();
    const [restore, was] = [page.version(), page.shown];
    edit(page, { kind, selection: [15, 1], drawn: STYLES.indexOf("superscript"), text: "" });

    restore(() => page.colleagueTypes(7, " all"));

    expect(page.shown).toEqual(was.map((each) => each.replace("It", "It all")));
  },
);

test("a restore spares the formatting that came while History was open, and no other", () => {
  const page = new Page();
  const restore = page.version();
  page.story.mark({ from: 20, to: 31, style: "italic", value: ON });
  page.story.mark({ from: 0, to: 4, style: "link", value: "https://wrong.example/" });

  restore(() => {
    page.story.mark({ from: 23, to: 25, style: "italic", value: ON });
    page.story.mark({ from: 1, to: 4, style: "link", value: "https://right.example/" });
    page.story.mark({ from: 15, to: 16, style: "superscript", value: undefined });
  });

  expect(page.shown[1]).toContain('<h2>H<a href="https://right.example/">ead</a></h2>');
  expect(page.shown[1]).toContain("106");
  expect(page.shown[1]).toContain(" po<em>li</em>ce say.");
});

test("a subhead keeps its style when an Enter before it, and a delete back over that, are undone", () => {
  const page = new Page();
  edit(page, { kind: "type", selection: null, drawn: 0, text: "a\nb\n" });
  const was = page.shown;
  edit(page, { kind: "type", selection: null, drawn: 0, text: "\n" });
  edit(page, { kind: "back", selection: null, drawn: 2, text: "" });

  page.run(undoMine);

  expect(page.shown).toEqual(was);
});
