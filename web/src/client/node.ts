import { WebSocket } from "ws";
import { Laptop, webSockets } from "../laptop";
import type * as api from "./api";
import { Client } from "./client";
import { MemoryStorage } from "./memory-storage";

/** Node.js has no IndexedDB, and before version 22 no WebSocket. */
export const startLaptop: typeof api.startLaptop = async ({ token, servers }) => {
  const network = webSockets(WebSocket as unknown as typeof globalThis.WebSocket);
  return new Client(await Laptop.start({ token, servers, network, storage: new MemoryStorage() }));
};
