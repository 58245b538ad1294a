import { askCluster } from "../api";
import type { WireState } from "../wire-state";

const TIMEOUT_MILLIS = 15_000;

export type Kind = "release" | "update" | "correction" | "hold" | "kill";

/** `docs/integrate/wire.md` describes these. Positions count code points. */
export interface Words {
  version: string;
  from: number;
  to: number;
  sha256: string;
  /** Only if they are formatted. */
  htmlSha256?: string | undefined;
}

export interface Approval {
  kind: Kind;
  signedAt: string;
  follows: string | undefined;
  words: Words | undefined;
  reason: string;
  /** Has a first release refused if a colleague has sent the story meanwhile. */
  onlyItem?: boolean;
  /** `after` has a new take refused unless that is still the number of the latest. */
  take?: { headline: string; after?: number };
  /** Has a hold or a kill go out without its item's headline and slug. */
  withoutHeadline?: boolean;
}

/** The identities of the characters at the edges of some signed words, as `nonce:step:user`. */
export type Excerpt = Record<"before" | "first" | "last" | "after", string | null>;

export interface SignOff {
  id: string;
  uri: string;
  revision: number;
  kind: Kind;
  follows: string | null;
  by: string;
  signedAt: string;
  words: Words | null;
  excerpt: Excerpt | null;
  fields: Record<string, string | undefined>;
  reason: string;
  followedBy: string[];
  conflictsWith: string[];
  withdrawn: boolean;
}

/** A first release and all that follows it. */
export interface Item {
  uri: string;
  latest: string;
  state: WireState;
  until: string | null;
  /** The sign-offs that were stopped as their embargo ended, and that clients may have had. */
  tooLate: string[];
  /** Whether `latest` has words that stay in since a restore. Earlier words may still be out. */
  keptIn: boolean;
}

export interface Listing {
  now: string;
  signOffs: SignOff[];
  items: Item[];
  cursor: string;
}

/** A node refused the request. After any other failure it is unknown whether it took effect. */
export class Refusal extends Error {}

/** One node refused the request, but it had also gone to another, which may not have. */
export class RefusalInDoubt extends Refusal {}

/** No attempt with this request has taken effect, on any node, and none ever will. */
export class FinalRefusal extends Refusal {}

/** A table by its positions in code points, and the steps that a check of it must name. */
export interface CrossedTable {
  from: number;
  to: number;
  check: unknown;
}

/** Every node judges the tables of one version alike, so only a version with an editor's check can go out. */
export class TableRefusal extends FinalRefusal {
  constructor(readonly tables: readonly CrossedTable[]) {
    super("A table must be checked first.");
  }
}

/** What was asked for has been purged. */
export class Erased extends Refusal {}

/** One story's sign-offs. Nothing here works offline (R9). */
export class SignOffs {
  readonly #path: string;

  constructor(story: string) {
    this.#path = `/api/stories/${story}/sign-offs`;
  }

  /** All of them. Only what has changed since `earlier` is fetched. */
  async list(earlier: Listing | undefined): Promise<Listing> {
    const answer = await this.#ask(earlier ? `?after=${earlier.cursor}` : "");
    const news: Listing & { partial: boolean } = await answer.json();
    if (!earlier || !news.partial) return news;
    return {
      ...news,
      signOffs: lastOfEach([...earlier.signOffs, ...news.signOffs], ({ id }) => id),
      items: lastOfEach([...earlier.items, ...news.items], ({ uri }) => uri),
    };
  }

  /** Sending the same approval again is safe. */
  async send(approval: Approval): Promise<void> {
    await this.#ask("", { method: "POST", body: JSON.stringify(approval) });
  }

  async text(id: string): Promise<string> {
    // Response.text() would drop a byte order mark that was signed off.
    const bytes = await (await this.#ask(`/${id}/text`)).arrayBuffer();
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  }

  async html(id: string): Promise<string> {
    return (await this.#ask(`/${id}/html`)).text();
  }

  async #ask(path: string, request: RequestInit = {}): Promise<Response> {
    let tries = 0;
    const answer = await askCluster(
      this.#path + path,
      {
        ...request,
        headers: { "Content-Type": "application/json" },
        signal: AbortSignal.timeout(TIMEOUT_MILLIS),
      },
      () => tries++,
    );
    if (answer.ok) return answer;
    const { detail, tables } = await answer.json();
    if (answer.status >= 500) throw new Error(detail);
    if (request.method !== "POST")
      throw answer.status === 410 ? new Erased(detail) : new Refusal(detail);
    if (tables) throw new TableRefusal(tables);
    if (answer.status === 422) throw new FinalRefusal(detail);
    throw tries > 1 ? new RefusalInDoubt(detail) : new Refusal(detail);
  }
}

function lastOfEach<T>(all: T[], keyOf: (one: T) => string): T[] {
  return [...new Map(all.map((one) => [keyOf(one), one])).values()];
}
