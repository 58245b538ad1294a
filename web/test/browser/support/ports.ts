import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const BLOCK = 30;

/**
 * Claims 30 ports, among `blocks` such blocks from `first` up, and waits if other test runs have
 * them all. A UDP socket on a block's first port is the lock.
 */
export async function claimPorts(first: number, blocks: number): Promise<Socket> {
  for (const deadline = Date.now() + 300_000; Date.now() < deadline; await sleep(500)) {
    for (let port = first; port < first + blocks * BLOCK; port += BLOCK) {
      const claim = createSocket("udp4").bind(port, "127.0.0.1").unref();
      try {
        await once(claim, "listening");
        // The nodes of a run that was killed outlive its lock.
        const probe = createServer().listen(port, "127.0.0.1");
        await once(probe, "listening");
        await once(probe.close(), "close");
        return claim;
      } catch {
        claim.close();
      }
    }
  }
  throw new Error(`no free block of ports from ${first} up`);
}
