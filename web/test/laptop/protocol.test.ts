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
    { kind: "hello", protocols: { oldest: 1, newest: 2 }, token: "a.b.c" },
    { kind: "ping", id: 300 },
    { kind: "open", subscriptionId: 1, story: "budget", version },
    { kind: "close", subscriptionId: 128 },
    { kind: "more", subscriptionId: 1 },
    { kind: "offer", subscriptionId: 1, standalone: false, batch },
    { kind: "offer", subscriptionId: 1, standalone: true, batch },
    { kind: "upload", subscriptionId: 1, fingerprint: "0000000000000007" },
    { kind: "here", subscriptionId: 1, presenceBytes: Uint8Array.of(1, 2, 3) },
    { kind: "watch", subscriptionId: 1, story: "budget", node: "n1" },
    {
      kind: "showReceipts",
      subscriptionId: 1,
      more: true,
      receipts: [{ issuer: "0000000000000007", author: last, count: 300, tag: "0000000000000009" }],
    },
    { kind: "return", subscriptionId: 1, batch },
  ];

  expect(requests.map(encodeRequest)).toEqual(golden("sync", "requests.hex"));
});

test("replies are read as Java means them", () => {
  const members = [{ name: "n1", rack: "a", url: "http://h:1" }];
  const presences = [
    { key: "0000000000000007", revision: 2, user: "ana", presenceBytes: Uint8Array.of(1) },
    { key: "fffffffffffffffe", revision: 3, user: "ben", presenceBytes: Uint8Array.of() },
  ];
  const replies: Reply[] = [
    { kind: "welcome", protocol: 1, node: "n1", user: "zoë", role: "editor", members },
    { kind: "rejected", retryable: false, reason: "expired" },
    { kind: "incompatible", protocols: { oldest: 2, newest: 3 } },
    { kind: "pong", id: 0 },
    { kind: "homes", subscriptionId: 1, names: ["n1", "n2"] },
    { kind: "chunk", subscriptionId: 1, remainingWeight: 2 ** 33, page: true, batch, tags: [] },
    { kind: "live", subscriptionId: 1, authors: [last] },
    { kind: "edits", subscriptionId: 128, batch, tags: ["0000000000000009", "fffffffffffffff7"] },
    { kind: "saved", subscriptionId: 1, acks: [{ nonce: "8000000000000001", count: 300 }] },
    { kind: "refused", subscriptionId: 1, retryable: true, reason: "busy" },
    { kind: "reopen", subscriptionId: 1 },
    { kind: "elsewhere", subscriptionId: 1 },
    { kind: "signedOff", subscriptionId: 1 },
    { kind: "presences", subscriptionId: 1, presences },
    { kind: "nearer", subscriptionId: 1, node: "n2" },
    { kind: "uploaded", subscriptionId: 1, nonce: "0000000000000007", count: 300, graceMillis: 2 },
    { kind: "forked", subscriptionId: 1, nonce: "0000000000000007", number: 300 },
    { kind: "archived", subscriptionId: 1, successor: "a.2", readable: false },
    { kind: "members", members },
    { kind: "busy", gapMillis: 300 },
    { kind: "suspected", subscriptionId: 1 },
    { kind: "lacks", subscriptionId: 1, firstLacked: [{ author: last, number: 300 }] },
    { kind: "fetch", subscriptionId: 1, from: [{ author: last, number: 300 }] },
    {
      kind: "returned",
      subscriptionId: 1,
      firstUnsaved: [{ author: last, number: 300 }],
      differing: [last],
    },
  ];

  expect(golden("sync", "replies.hex").map(decodeReply)).toEqual(replies);
});

test("a reply that is cut short or runs on is refused", () => {
  for (const reply of golden("sync", "replies.hex")) {
    expect(() => decodeReply(reply.slice(0, -1))).toThrow(MalformedError);
    expect(() => decodeReply(Uint8Array.of(...reply, 0))).toThrow(MalformedError);
  }
});

test("presence is encoded as the protocol specifies, and any other bytes are ignored", () => {
  const head = { left: { author: last, number: 9 } };
  const reported = { author: first, count: 5, anchor: { left: undefined }, head };
  const bytes = fromHex("01 0000000000000001 05 00 01 03616e61 ffffffffffffffff 09");

  expect(encodePresence(reported)).toEqual(bytes);
  expect(decodePresence("ana", bytes)).toEqual(reported);
  expect(decodePresence("ana", Uint8Array.of(1))).toBeUndefined();
});
