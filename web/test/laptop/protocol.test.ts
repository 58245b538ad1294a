import { expect, test } from "vitest";
import { decodePresence, encodePresence } from "../../src/laptop/presence-codec";
import { decodeReply, type Reply } from "../../src/laptop/protocol/reply";
import { encodeRequest, type Request } from "../../src/laptop/protocol/request";
import { Author, MalformedError } from "../../src/text";
import { fromHex, golden } from "../text/support/golden";

const batch = Uint8Array.of(1, 0);
const [first, last] = [Author.of("ana", "0000000000000001"), Author.of("ana", "ffffffffffffffff")];

test("requests are written byte for byte as Java writes them", () => {
  const version = new Map([
    [last, 2],
    [first, 128],
  ]);
  const requests: Request[] = [
    { kind: "hello", protocol: 1, token: "a.b.c" },
    { kind: "ping", id: 300 },
    { kind: "open", link: 1, story: "budget", version },
    { kind: "close", link: 128 },
    { kind: "more", link: 1 },
    { kind: "offer", link: 1, standalone: false, batch },
    { kind: "offer", link: 1, standalone: true, batch },
    { kind: "upload", link: 1, fingerprint: "0000000000000007" },
    { kind: "here", link: 1, whereabouts: Uint8Array.of(1, 2, 3) },
  ];

  expect(requests.map(encodeRequest)).toEqual(golden("sync", "requests.hex"));
});

test("replies are read as Java means them", () => {
  const members = [{ name: "n1", rack: "a", url: "http://h:1" }];
  const presences = [
    { key: "0000000000000007", revision: 2, user: "ana", whereabouts: Uint8Array.of(1) },
    { key: "fffffffffffffffe", revision: 3, user: "ben", whereabouts: Uint8Array.of() },
  ];
  const replies: Reply[] = [
    { kind: "welcome", node: "n1", user: "zoë", role: "editor", members },
    { kind: "rejected", retryable: false, reason: "expired" },
    { kind: "pong", id: 0 },
    { kind: "homes", link: 1, names: ["n1", "n2"] },
    { kind: "chunk", link: 1, remainingWeight: 2 ** 33, page: true, batch },
    { kind: "live", link: 1, authors: [last] },
    { kind: "edits", link: 128, batch },
    { kind: "saved", link: 1, acks: [{ nonce: "8000000000000001", count: 300 }] },
    { kind: "refused", link: 1, retryable: true, reason: "busy" },
    { kind: "reopen", link: 1 },
    { kind: "elsewhere", link: 1 },
    { kind: "signedOff", link: 1 },
    { kind: "company", link: 1, presences },
    { kind: "nearer", link: 1, node: "n2" },
    { kind: "receipt", link: 1, nonce: "0000000000000007", count: 300, graceMillis: 2 },
    { kind: "forked", link: 1, nonce: "0000000000000007", number: 300 },
    { kind: "archived", link: 1, successor: "a.2", readable: false },
    { kind: "members", members },
  ];

  expect(golden("sync", "replies.hex").map(decodeReply)).toEqual(replies);
});

test("a reply that is cut short or runs on is refused", () => {
  for (const reply of golden("sync", "replies.hex")) {
    expect(() => decodeReply(reply.slice(0, -1))).toThrow(MalformedError);
    expect(() => decodeReply(Uint8Array.of(...reply, 0))).toThrow(MalformedError);
  }
});

test("whereabouts are as the protocol gives them, and any other bytes say nothing", () => {
  const head = { left: { author: last, number: 9 } };
  const said = { author: first, count: 5, anchor: { left: undefined }, head };
  const bytes = fromHex("01 0000000000000001 05 00 01 03616e61 ffffffffffffffff 09");

  expect(encodePresence(said)).toEqual(bytes);
  expect(decodePresence("ana", bytes)).toEqual(said);
  expect(decodePresence("ana", Uint8Array.of(1))).toBeUndefined();
});
