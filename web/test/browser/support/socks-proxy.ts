import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";

/**
 * A SOCKS proxy between a browser and the cluster, which a test can cut. It carries the service
 * worker's traffic and open WebSockets too. As in a railway tunnel, the browser is not told that it
 * is offline.
 */
export class SocksProxy {
  /** Where a connection to a port of this machine really goes; nowhere, if undefined. */
  route: (port: number) => number | undefined = (port) => port;
  /** The proxy cuts itself once the browser has sent this many more bytes. */
  bytesLeft = Infinity;
  readonly #server = createServer((socket) => this.#carry(socket).catch(() => socket.destroy()));
  readonly #sockets = new Set<Socket>();
  #cut = false;

  async open(): Promise<{ server: string; bypass: string }> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    const { port } = this.#server.address() as AddressInfo;
    return { server: `socks5://127.0.0.1:${port}`, bypass: "<-loopback>" };
  }

  cut(): void {
    this.#cut = true;
    for (const socket of this.#sockets) socket.destroy();
  }

  mend(): void {
    this.#cut = false;
    this.bytesLeft = Infinity;
  }

  close(): void {
    this.cut();
    this.#server.close();
  }

  async #carry(browser: Socket): Promise<void> {
    this.#track(browser);
    await once(browser, "data");
    browser.write(Uint8Array.of(5, 0));
    const [request] = (await once(browser, "data")) as [Buffer];
    const port = this.route(request.readUInt16BE(request.length - 2));
    if (this.#cut || port === undefined || !request.includes("127.0.0.1")) {
      browser.destroy();
      return;
    }
    const node = this.#track(connect(port, "127.0.0.1"));
    await once(node, "connect");
    browser.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
    browser.pipe(node).pipe(browser);
    browser.on("data", ({ length }) => {
      this.bytesLeft -= length;
      if (this.bytesLeft <= 0) this.cut();
    });
    node.on("close", () => browser.destroy());
    browser.on("close", () => node.destroy());
  }

  #track(socket: Socket): Socket {
    this.#sockets.add(socket);
    socket.setNoDelay();
    socket.on("error", () => socket.destroy());
    socket.on("close", () => this.#sockets.delete(socket));
    return socket;
  }
}
