import type { Member } from "../protocol/reply";

const MEMORY_MILLIS = 30_000;

/**
 * The URLs that a laptop may dial, and which of them it has lately had reason to doubt.
 *
 * Machines fail by the rack, so doubt falls on a node's whole rack. The choice goes to the rack
 * doubted longest ago, then to the node doubted longest ago, then to a home, and then to chance.
 *
 * A given URL that is no node's own is a front door, such as a load balancer. It may be the only
 * way in, and may lead to another node each time, so the doors get every second dial.
 */
export class NodeChooser {
  readonly #given: readonly string[];
  readonly #random: () => number;
  readonly #urlDoubtedAt = new Map<string, number>();
  readonly #rackDoubtedAt = new Map<string, number>();
  #members = new Map<string, Member>();
  #isDoorsTurn = true;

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

  doubt(url: string, nowMillis: number): void {
    this.#urlDoubtedAt.set(url, nowMillis);
    this.#rackDoubtedAt.set(this.#rackOf(url), nowMillis);
  }

  trust(url: string): void {
    this.#urlDoubtedAt.delete(url);
    this.#rackDoubtedAt.delete(this.#rackOf(url));
    this.#isDoorsTurn = true;
  }

  /** The best URL, leaving out the node at `except`; undefined if there is no other. */
  choose(
    homes: readonly string[],
    except: string | undefined,
    nowMillis: number,
  ): string | undefined {
    const doors = this.#given.filter((url) => !this.#members.has(url));
    const nodes = [...this.#members.keys()].filter((url) => url !== except);
    const urls = nodes.length === 0 || (this.#isDoorsTurn && doors.length > 0) ? doors : nodes;
    this.#isDoorsTurn = urls !== doors;
    const lately = (atMillis = -Infinity) => Math.max(atMillis, nowMillis - MEMORY_MILLIS);
    return urls
      .map((url) => ({
        url,
        rack: lately(this.#rackDoubtedAt.get(this.#rackOf(url))),
        node: lately(this.#urlDoubtedAt.get(url)),
        guest: homes.includes(this.#members.get(url)?.name ?? "") ? 0 : 1,
        chance: this.#random(),
      }))
      .sort(
        (a, b) => a.rack - b.rack || a.node - b.node || a.guest - b.guest || a.chance - b.chance,
      )
      .at(0)?.url;
  }

  /** The URL of the node with this name, unless its rack is in doubt or the way in is a door. */
  ifTrusted(node: string, nowMillis: number): string | undefined {
    const member = [...this.#members.values()].find(({ name }) => name === node);
    const doubtedAt = this.#rackDoubtedAt.get(member?.rack ?? "") ?? -Infinity;
    const isDirect = this.#members.has(this.first);
    return isDirect && nowMillis - doubtedAt > MEMORY_MILLIS ? member?.url : undefined;
  }

  #rackOf(url: string): string {
    return this.#members.get(url)?.rack ?? url;
  }
}
