import type { ClusterIdentity } from "../protocol/reply";
import type { LogHeader, Storage } from "./storage";

/** Where a copy of a story comes from. */
export type Origin = Pick<LogHeader, "issuer" | "deskId">;

/**
 * For each cluster that this browser has reached, the first cluster that it descends from by restores.
 * It is stored, as `deskId`, so that it is known offline too.
 *
 * A stored *copy* of a story belongs to one cluster and its restores (R8). It is named after its
 * story, with `~FIRST` added if an unrelated cluster's copy has that name already.
 */
export class KnownClusters {
  /** Resolves once storage has said what it knows, or has failed. */
  readonly recalled: Promise<void>;
  readonly #storage: Storage;
  readonly #byIssuer = new Map<string, string>();

  constructor(storage: Storage) {
    this.#storage = storage;
    this.recalled = storage.clusters().then(
      (clusters) => {
        for (const { issuer, deskId } of clusters)
          if (!this.#byIssuer.has(issuer)) this.#byIssuer.set(issuer, deskId);
      },
      // Whoever next reads or writes a story reports that.
      () => {},
    );
  }

  of(issuer: string): string | undefined {
    return this.#byIssuer.get(issuer);
  }

  onReached(cluster: ClusterIdentity): void {
    if (this.of(cluster.issuer) === cluster.deskId) return;
    this.#byIssuer.set(cluster.issuer, cluster.deskId);
    this.#storage.rememberCluster(cluster).catch(() => {});
  }

  /** Whether a copy from `origin` is known to belong to a cluster unrelated to `issuer`. */
  differ(origin: Origin | undefined, issuer: string | undefined): boolean {
    const deskId = issuer && this.of(issuer);
    if (!deskId || !origin?.issuer || origin.issuer === issuer) return false;
    // A cluster that was never restored is its own first.
    return (origin.deskId ?? this.of(origin.issuer) ?? origin.issuer) !== deskId;
  }

  /**
   * Reads the copy of a story that belongs to the cluster `issuerNow()`. It begins with the one that
   * is named `copy`, and tells `onRenamed` as soon as it knows that it must be another.
   */
  async readOwnCopy(
    logs: Pick<Storage, "read">,
    copy: string,
    issuerNow: () => string,
    onRenamed: (copy: string) => void,
  ): ReturnType<Storage["read"]> {
    const named = await logs.read(copy, 0);
    await this.recalled;
    const issuer = issuerNow();
    const deskId = this.of(issuer);
    const isTaken = this.differ(named.header, issuer);
    if (deskId === undefined || (named.header && !isTaken)) return named;
    const name = copyFor(storyOf(copy), deskId);
    if (isTaken) onRenamed(name);
    // If the name is free, the other cluster's copy may have had it until a sign-out.
    const own = await logs.read(name, 0);
    if (own.header) onRenamed(name);
    return own;
  }
}

function copyFor(story: string, deskId: string): string {
  return `${story}~${deskId}`;
}

export function storyOf(copy: string): string {
  return copy.split("~")[0] as string;
}
