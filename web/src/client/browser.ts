import { Laptop } from "../laptop";
import type * as api from "./api";
import { Client } from "./client";

/** In a browser, stories and unsaved edits are kept in IndexedDB. */
export const startLaptop: typeof api.startLaptop = async ({ token, servers }) =>
  new Client(await Laptop.start({ token, servers }));
