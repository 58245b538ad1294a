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
  #members = new Map<string, Member>();
  #isLoadBalancersTurn = true;

  constructor(given: readonly string[], random: () => number) {
    this.#given = given;
    this.#random = random;
  }

  get first(): string {
    return this.#given[0] as string;
  }

  get memberUrls(): string[] {
    return [...this.#members.keys()];
  }

  get knowsMembers(): boolean {
    return this.#members.size > 0;
  }

  learn(members: readonly Member[]): void {
    this.#members = new Map(members.map((member) => [member.url, member]));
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
    const nodes = [...this.#members.keys()].filter((url) => this.nodeAt(url) !== except);
    const urls =
      nodes.length === 0 || (this.#isLoadBalancersTurn && loadBalancers.length > 0)
        ? loadBalancers
        : nodes;
    this.#isLoadBalancersTurn = urls !== loadBalancers;
    const lately = (atMillis = -Infinity) => Math.max(atMillis, nowMillis - MEMORY_MILLIS);
    return urls
      .map((url) => ({
        url,
        sameRack: this.isSameRack(this.nodeAt(url), except) ? 1 : 0,
        rack: lately(this.#rackDoubtedAt.get(this.#rackOf(url))),
        node: lately(this.#urlDoubtedAt.get(url)),
        guest: homes.includes(this.#members.get(url)?.name ?? "") ? 0 : 1,
        chance: this.#random(),
      }))
      .sort(
        (a, b) =>
          a.sameRack - b.sameRack ||
          a.rack - b.rack ||
          a.node - b.node ||
          a.guest - b.guest ||
          a.chance - b.chance,
      )
      .at(0)?.url;
  }

  /** The named node's URL, unless its rack is in doubt or the laptop uses a load balancer. */
  ifTrusted(node: string, nowMillis: number): string | undefined {
    const member = this.#memberNamed(node);
    const doubtedAt = this.#rackDoubtedAt.get(member?.rack ?? "") ?? -Infinity;
    const isDirect = this.#members.has(this.first);
    return isDirect && nowMillis - doubtedAt > MEMORY_MILLIS ? member?.url : undefined;
  }

  nodeAt(url: string): string | undefined {
    return this.#members.get(url)?.name;
  }

  isSameRack(node: string | undefined, other: string | undefined): boolean {
    const rack = this.#memberNamed(node)?.rack;
    return rack !== undefined && rack === this.#memberNamed(other)?.rack;
  }

  #memberNamed(node: string | undefined): Member | undefined {
    return [...this.#members.values()].find(({ name }) => name === node);
  }

  #rackOf(url: string): string {
    return this.#members.get(url)?.rack ?? url;
  }
}
