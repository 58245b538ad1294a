import {
  type Annotation,
  type Author,
  htmlOf,
  type Span,
  type Story,
  spansBetween,
} from "../../laptop";
import { nameOfVersion } from "../saved-version";
import { sentFieldsOf } from "./sent-fields";
import type { Words } from "./sign-offs";

/** A story's text, formatting, fields and version, all taken in one moment. Later edits do not change it. */
export class VersionedText {
  readonly text: string;
  readonly spans: readonly Span[];
  readonly fields: Record<string, string>;
  readonly #version: Map<Author, number>;

  constructor(story: Story) {
    this.text = story.text();
    this.spans = story.formatting.spansOf(this.text);
    this.fields = sentFieldsOf(story);
    this.#version = new Map(story.counts());
  }

  /** Adds the user's own annotations to the version. False if an edit of theirs came between, which would change the words. */
  include(annotations: readonly Annotation[]): boolean {
    return annotations.every(({ author, number, end }) => {
      const isNext = number === (this.#version.get(author) ?? 0);
      if (isNext) this.#version.set(author, end);
      return isNext;
    });
  }

  /** Names the words between two positions of the editor. The hash is of the text as it is shown. */
  async words(from: number, to: number): Promise<Words> {
    const part = this.text.slice(from, to);
    const isFormatted = spansBetween(this.spans, from, to).length > 0;
    const start = codePoints(this.text.slice(0, from));
    return {
      version: nameOfVersion(this.#version),
      from: start,
      to: start + codePoints(part),
      sha256: await sha256Of(part),
      htmlSha256: isFormatted ? await sha256Of(htmlOf(this, from, to)) : undefined,
    };
  }
}

async function sha256Of(text: string): Promise<string> {
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
  return Array.from(new Uint8Array(hash), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function codePoints(text: string): number {
  return text.length - (text.match(/[\udc00-\udfff]/g)?.length ?? 0);
}
