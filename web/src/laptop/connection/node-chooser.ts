import type { Member } from "../protocol/reply";

const MEMORY_MILLIS = 30_000;

/**
 * Chooses the URL to dial next. It remembers for 30 seconds which nodes are in doubt, because a
 * connection to them failed or is still being tried.
 *
 * Machines fail by the rack, so doubt about a node covers its whole rack. It prefers the rack
 * doubted longest ago, then the node doubted longest ago, then a home, and breaks ties at random.
 *
 * A configured URL that is not a node's own is taken for a load balancer. That may be the only way
 * in, and may lead to another node each time, so load balancers get every second dial.
 */
export class NodeChooser {
  readonly #given: readonly string[];
  readonly #random: () => number;
  readonly #urlDoubtedAt = new Map<string, number>();
  readonly #rackDoubtedAt = new Map<string, number>();
  /** The node to which each load balancer last led. */
  readonly #reached = new Map<string, Member>();
  #members = new Map<string, Member>();
  #isLoadBalancersTurn = true;

  constructor(given: readonly string[], random: () => number) {
    this.#given = given;
    this.#random = random;
  }

  get memberUrls(): string[] {
    return [...this.#members.keys()];
  }

  get knowsMembers(): boolean {
    return this.#members.size > 0;
  }

  /** Where to start: the first URL given, unless that has just failed this laptop. */
  first(nowMillis: number): string {
    const first = this.#given[0] as string;
    if (lately(this.#urlDoubtedAt.get(first), nowMillis) > -Infinity)
      return this.choose([], undefined, nowMillis) as string;
    this.#isLoadBalancersTurn = false;
    return first;
  }

  /** @param from the connection that named them, if they were not just remembered */
  learn(members: readonly Member[], from?: { url: string; node: string | undefined }): void {
    this.#members = new Map(members.map((member) => [member.url, member]));
    const reached = this.#memberNamed(from?.node);
    if (from && reached && this.#given.includes(from.url)) this.#reached.set(from.url, reached);
  }

  doubt(url: string, atMillis: number): void {
    const raise = (doubts: Map<string, number>, key: string) =>
      doubts.set(key, Math.max(atMillis, doubts.get(key) ?? atMillis));
    raise(this.#urlDoubtedAt, url);
    raise(this.#rackDoubtedAt, this.#rackOf(url));
  }

  trust(url: string): void {
    this.#urlDoubtedAt.delete(url);
    this.#rackDoubtedAt.delete(this.#rackOf(url));
    this.#isLoadBalancersTurn = true;
  }

  /** The best URL, leaving out the node named `except`, and its rack if there is another. */
  choose(
    homes: readonly string[],
    except: string | undefined,
    nowMillis: number,
  ): string | undefined {
    const loadBalancers = this.#given.filter((url) => !this.#members.has(url));
    const nodes = [...new Set([...this.#given, ...this.#members.keys()])].filter(
      (url) => this.#members.has(url) && this.nodeAt(url) !== except,
    );
    const byLoadBalancer =
      nodes.length === 0 || (this.#isLoadBalancersTurn && loadBalancers.length > 0);
    this.#isLoadBalancersTurn = !byLoadBalancer;
    const criteria = [
      (url: string) => Number(this.isSameRack(this.nodeAt(url), except)),
      (url: string) => lately(this.#rackDoubtedAt.get(this.#rackOf(url)), nowMillis),
      (url: string) => lately(this.#urlDoubtedAt.get(url), nowMillis),
      (url: string) => Number(!homes.includes(this.nodeAt(url) ?? "")),
    ];
    let best = byLoadBalancer ? loadBalancers : nodes;
    for (const costOf of criteria) {
      const least = Math.min(...best.map(costOf));
      best = best.filter((url) => costOf(url) === least);
    }
    return best.length > 0 ? best[Math.floor(this.#random() * best.length)] : undefined;
  }

  /**
   * The named node's URL, unless its rack is in doubt. Unlike a Java laptop, a page that came through a
   * load balancer takes no such advice, since its browser may not trust the nodes' certificates.
   */
  ifTrusted(node: string, nowMillis: number): string | undefined {
    const member = this.#memberNamed(node);
    const doubtedAt = lately(this.#rackDoubtedAt.get(member?.rack ?? ""), nowMillis);
    const isDirect = this.#members.has(this.#given[0] as string);
    return isDirect && doubtedAt === -Infinity ? member?.url : undefined;
  }

  nodeAt(url: string): string | undefined {
    return this.#memberAt(url)?.name;
  }

  isSameRack(node: string | undefined, other: string | undefined): boolean {
    if (node === undefined || other === undefined) return false;
    const rack = this.#memberNamed(node)?.rack;
    return node === other || (rack !== undefined && rack === this.#memberNamed(other)?.rack);
  }

  #memberAt(url: string): Member | undefined {
    return this.#members.get(url) ?? this.#reached.get(url);
  }

  #memberNamed(node: string | undefined): Member | undefined {
    return [...this.#members.values()].find(({ name }) => name === node);
  }

  #rackOf(url: string): string {
    return this.#memberAt(url)?.rack ?? url;
  }
}

function lately(atMillis: number | undefined, nowMillis: number): number {
  return atMillis !== undefined && nowMillis - atMillis <= MEMORY_MILLIS ? atMillis : -Infinity;
}
