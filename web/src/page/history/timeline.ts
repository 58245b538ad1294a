import type { Author } from "../../laptop";
import {
  type AttributedText,
  type Deed,
  firstWhere,
  isSection,
  MARK_FIELD,
  type PastBody,
  SECTIONS,
  type Section,
  type Story,
} from "../../laptop";
import { FIELD_LABELS, type LabelledField } from "../fields";
import { groupBy } from "../review/steps";

/** An author's bursts are one revision until a pause this long, or for this long in all. */
const PAUSE_MILLIS = 30_000;
const LONGEST_MILLIS = 180_000;
/** A burst that deletes this much begins a revision, so that what it deleted can be seen whole. */
const LARGE_CUT = 20;

export interface Source extends Pick<Story, "fieldChanges" | "replica"> {
  section(name: Section): Pick<Story, "length" | "stretches">;
}

/** What one user did in one go. */
export interface Revision {
  readonly user: string;
  /** By that user's clock. */
  readonly timeMillis: number;
  /** In UTF-16 units of the body. */
  added: number;
  cut: number;
  /** In any section, what it both typed and deleted. That is in no version, but it is stored. */
  takenBack: number;
  isFormatting: boolean;
  /** Whose suggestion it accepted. */
  suggester?: string;
  /** The fields that it set, and their values. */
  readonly fields: Map<LabelledField, string>;
  /** Which of the headline and the note it changed. */
  readonly sections: Set<Section>;
}

/** Consecutive characters of one author, as a revision shows them. */
export interface Run {
  readonly first: Deed;
  readonly text: string;
  readonly change: "added" | "cut" | undefined;
}

interface Lifetime {
  readonly section: Section;
  readonly stretch: AttributedText;
  readonly text: string;
  /** The indexes of the revisions that typed it and that deleted it (Infinity if none did). */
  readonly born: number;
  readonly died: number;
}

/** Text that was typed and deleted within one revision is in no version. */
function isShown({ born, died }: Lifetime, index: number, withCuts: boolean): boolean {
  return born < died && born <= index && (withCuts ? index <= died : index < died);
}

/**
 * A story's past as a list of revisions, worked out from its characters and tombstones, so it works
 * offline. Revisions are in the order in which this laptop received them, since clocks cannot be
 * trusted. A burst (ten seconds at most) or a transaction is never split between two.
 *
 * A timeline is a snapshot: later edits do not change it. Building one, and showing a revision,
 * each cost O(story).
 */
export class Timeline {
  readonly revisions: Revision[] = [];
  readonly #lifetimes: Lifetime[];
  /** They number those bursts. The story's own may be replaced, by a bulk merge or a rebase. */
  readonly #logs: Story["replica"]["history"]["logs"];
  readonly #revisionOfBurst = new Map<number, number>();

  constructor(story: Source, suggesters: ReadonlyMap<number, string> = new Map()) {
    const stretches = SECTIONS.flatMap((section) => {
      const part = story.section(section);
      return part
        .stretches(0, part.length)
        .map((stretch) => ({ section, stretch, text: stretch.text }));
    });
    this.#logs = story.replica.history.logs;
    const fieldChanges = story
      .fieldChanges()
      .filter(
        ({ name }) =>
          name === MARK_FIELD || (Object.hasOwn(FIELD_LABELS, name) && !isSection(name)),
      );
    const bursts = new Map<number, { deed: Deed; cut: number }>();
    const note = (deed: Deed, cut: number) =>
      bursts.set(deed.leadingBurst, { deed, cut: cut + (bursts.get(deed.leadingBurst)?.cut ?? 0) });
    for (const { stretch, text } of stretches) {
      note(stretch.typed, 0);
      for (const deed of stretch.deleted) note(deed, text.length);
    }
    for (const { set } of fieldChanges) note(set, 0);

    const indexes = this.#group([...bursts.values()].sort((a, b) => a.deed.burst - b.deed.burst));
    const indexOf = ({ burst, leadingBurst }: Deed) => {
      const index = indexes.get(leadingBurst) as number;
      this.#revisionOfBurst.set(burst, index);
      return index;
    };
    const revision = (index: number) => this.revisions[index] as Revision;
    for (const { name, value, set } of fieldChanges) {
      if (name === MARK_FIELD) revision(indexOf(set)).isFormatting = true;
      else revision(indexOf(set)).fields.set(name as LabelledField, value);
    }
    this.#lifetimes = stretches.map(({ section, stretch, text }) => {
      const died = Math.min(...stretch.deleted.map(indexOf));
      return { section, stretch, text, born: indexOf(stretch.typed), died };
    });
    for (const [burst, user] of suggesters) {
      const accepting = this.revisions[this.#revisionOfBurst.get(burst) ?? -1];
      if (accepting) accepting.suggester = user;
    }
    for (const { section, text, born, died } of this.#lifetimes) {
      if (born === died) {
        revision(born).takenBack += text.length;
        continue;
      }
      const [came, went] = [revision(born), this.revisions[died]];
      if (section === "body") {
        came.added += text.length;
        if (went) went.cut += text.length;
      } else {
        came.sections.add(section);
        went?.sections.add(section);
      }
    }
  }

  /** Of each author who changed a text after a revision, the first such step. */
  firstStepsAfter(index: number): Map<Author, number> {
    const firsts = new Map<Author, number>();
    for (const { stretch } of this.#lifetimes) {
      const steps = [...stretch.stepsOn(0), ...stretch.stepsOn(stretch.size - 1)];
      for (const { author, step, burst } of steps)
        if ((this.#revisionOfBurst.get(burst) ?? Infinity) > index)
          firsts.set(author, Math.min(step, firsts.get(author) ?? step));
    }
    return firsts;
  }

  /** The text after a revision, together with what that revision cut, and perhaps what it took back. */
  runsAt(index: number, section: Section = "body", withTakenBack = false): Run[] {
    const isWanted = (lifetime: Lifetime) =>
      isShown(lifetime, index, true) || (withTakenBack && lifetime.born === index);
    return this.#lifetimes
      .filter((lifetime) => lifetime.section === section && isWanted(lifetime))
      .map(({ stretch, text, born, died }) => ({
        first: stretch.typed,
        text,
        change: died === index ? "cut" : born === index ? "added" : undefined,
      }));
  }

  /** The body after a revision, with or without what that revision cut. */
  bodyAt(index: number, withCuts: boolean): PastBody {
    let end = 0;
    const places = this.#lifetimes
      .filter(({ section }) => section === "body")
      .map((lifetime) => {
        const text = isShown(lifetime, index, withCuts) ? lifetime.text : "";
        end += text.length;
        return { stretch: lifetime.stretch, at: end - text.length, isThere: text !== "" };
      })
      .sort((a, b) => a.stretch.typed.step - b.stretch.typed.step);
    const byAuthor = groupBy(places, ({ stretch }) => stretch.typed.author);
    return {
      has: ({ author, step }) => {
        const log = this.#logs.find(author);
        const revision = log && step < log.count && this.#revisionOfBurst.get(log.burstOf(step));
        return typeof revision === "number" && revision <= index;
      },
      rangeOf({ author, number }) {
        const own = byAuthor.get(author) ?? [];
        const place = own[firstWhere(own, ({ stretch }) => stretch.typed.step > number) - 1];
        const before = (step: number) =>
          (place?.at ?? 0) + (place?.isThere ? place.stretch.unitsBefore(step) : 0);
        return { from: before(number), to: before(number + 1) };
      },
    };
  }

  /** Makes the revisions, and says which one each burst is in. */
  #group(bursts: { deed: Deed; cut: number }[]): Map<number, number> {
    const indexes = new Map<number, number>();
    let previous: Deed | undefined;
    for (const { deed, cut } of bursts) {
      const { author, timeMillis } = deed;
      const last = this.revisions.at(-1);
      if (
        !last ||
        previous?.author !== author ||
        cut >= LARGE_CUT ||
        Math.abs(timeMillis - previous.timeMillis) > PAUSE_MILLIS ||
        Math.abs(timeMillis - last.timeMillis) > LONGEST_MILLIS
      ) {
        this.revisions.push({
          user: author.user,
          timeMillis,
          added: 0,
          cut: 0,
          takenBack: 0,
          isFormatting: false,
          fields: new Map(),
          sections: new Set(),
        });
      }
      previous = deed;
      indexes.set(deed.leadingBurst, this.revisions.length - 1);
    }
    return indexes;
  }
}
