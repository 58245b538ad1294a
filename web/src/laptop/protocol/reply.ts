import { type Author, ByteReader, type Id, MalformedError } from "../../text";
import type { FormatRange } from "./protocol";

export const ROLES = ["reader", "reporter", "editor", "admin"] as const;
export type Role = (typeof ROLES)[number];

/**
 * An operator has archived the story. Unless it is `readable`, as it is to admins, the subscription
 * has ended.
 */
export interface Archived {
  successor: string;
  readable: boolean;
}

export interface Member {
  name: string;
  rack: string;
  url: string;
}

/** One open window on a story. `presenceBytes` is empty once the window has closed. */
export interface Presence {
  key: string;
  revision: number;
  user: string;
  presenceBytes: Uint8Array;
}

/** What a node says to a laptop. `docs/integrate/protocol.md` gives the meaning of each. */
export type Reply =
  | Welcome
  | { kind: "incompatible"; protocols: FormatRange }
  | { kind: "members"; members: Member[] }
  | ({ kind: "rejected" } & Refusal)
  | { kind: "pong"; id: number }
  | { kind: "busy"; gapMillis: number }
  | ({ subscriptionId: number } & SubscriptionReply);

export interface Welcome {
  kind: "welcome";
  protocol: number;
  node: string;
  user: string;
  role: Role;
  members: Member[];
  /** A node of an older build names none. */
  cluster?: ClusterIdentity;
}

/** Another issuer with the same `deskId` is a restore. An unrelated cluster never had the user's words. */
export interface ClusterIdentity {
  /** New with each `init`. Tokens have it in `iss`. */
  issuer: string;
  /** From the first `init`, and kept by backups and `restore`. */
  deskId: string;
}

export interface Refusal {
  retryable: boolean;
  reason: string;
}

export type SubscriptionReply =
  | { kind: "homes"; names: string[] }
  | { kind: "chunk"; remainingWeight: number; page: boolean; batch: Uint8Array; tags: string[] }
  | { kind: "live"; authors: Author[] }
  | { kind: "edits"; batch: Uint8Array; tags: string[] }
  | { kind: "saved"; acks: { nonce: string; count: number }[] }
  | { kind: "suspected" }
  | ({ kind: "refused" } & Refusal)
  | { kind: "reopen" }
  | { kind: "elsewhere" }
  | { kind: "signedOff" }
  | { kind: "uploaded"; nonce: string; count: number; graceMillis: number }
  | { kind: "forked"; nonce: string; number: number }
  | { kind: "lacks"; firstLacked: Id[] }
  | { kind: "fetch"; from: Id[] }
  | { kind: "returned"; firstUnsaved: Id[]; differing: Author[] }
  | { kind: "nearer"; node: string }
  | ({ kind: "archived" } & Archived)
  | { kind: "denied"; erase: boolean }
  | { kind: "presences"; presences: Presence[] };

/** The first byte of each reply. A laptop's family of messages has 1 to 31, and 128 to 191. */
export const ReplyTag = {
  WELCOME: 1,
  REJECTED: 2,
  PONG: 3,
  HOMES: 4,
  CHUNK: 5,
  LIVE: 6,
  EDITS: 7,
  SAVED: 8,
  REFUSED: 9,
  REOPEN: 10,
  ELSEWHERE: 11,
  PRESENCES: 12,
  NEARER: 13,
  MEMBERS: 14,
  BUSY: 15,
  UPLOADED: 16,
  FORKED: 17,
  LACKS: 18,
  ARCHIVED: 19,
  SIGNED_OFF: 20,
  SUSPECTED: 21,
  FETCH: 23,
  RETURNED: 24,
  DENIED: 30,
  INCOMPATIBLE: 31,
} as const;

/** @throws MalformedError if `bytes` are not exactly one reply that is meant for a laptop */
export function decodeReply(bytes: Uint8Array): Reply {
  const input = new ByteReader(bytes);
  const reply = readReply(input.readByte(), input);
  input.expectEnd();
  return reply;
}

function readReply(tag: number, input: ByteReader): Reply {
  switch (tag) {
    case ReplyTag.WELCOME:
      return readWelcome(input);
    case ReplyTag.INCOMPATIBLE:
      return {
        kind: "incompatible",
        protocols: { oldest: input.readInt(), newest: input.readInt() },
      };
    case ReplyTag.REJECTED:
      return { kind: "rejected", ...readRefusal(input) };
    case ReplyTag.PONG:
      return { kind: "pong", id: input.readVarint() };
    case ReplyTag.BUSY:
      return { kind: "busy", gapMillis: input.readInt() };
    case ReplyTag.MEMBERS:
      return { kind: "members", members: readMembers(input) };
    default:
      return { subscriptionId: input.readInt(), ...readSubscriptionReply(tag, input) };
  }
}

function readSubscriptionReply(tag: number, input: ByteReader): SubscriptionReply {
  switch (tag) {
    case ReplyTag.HOMES:
      return { kind: "homes", names: input.readList(() => input.readString()) };
    case ReplyTag.CHUNK:
      return {
        kind: "chunk",
        remainingWeight: input.readVarint(),
        page: input.readBoolean(),
        batch: input.readBytes(),
        tags: readTags(input),
      };
    case ReplyTag.LIVE:
      return { kind: "live", authors: input.readList(() => input.readAuthor()) };
    case ReplyTag.EDITS:
      return { kind: "edits", batch: input.readBytes(), tags: readTags(input) };
    case ReplyTag.SAVED:
      return {
        kind: "saved",
        acks: input.readList(() => ({ nonce: input.readLong(), count: input.readInt() })),
      };
    case ReplyTag.REFUSED:
      return { kind: "refused", ...readRefusal(input) };
    case ReplyTag.REOPEN:
      return { kind: "reopen" };
    case ReplyTag.ELSEWHERE:
      return { kind: "elsewhere" };
    case ReplyTag.PRESENCES:
      return { kind: "presences", presences: input.readList(() => readPresence(input)) };
    case ReplyTag.NEARER:
      return { kind: "nearer", node: input.readString() };
    case ReplyTag.UPLOADED:
      return {
        kind: "uploaded",
        nonce: input.readLong(),
        count: input.readInt(),
        graceMillis: input.readInt(),
      };
    case ReplyTag.SIGNED_OFF:
      return { kind: "signedOff" };
    case ReplyTag.FORKED:
      return { kind: "forked", nonce: input.readLong(), number: input.readInt() };
    case ReplyTag.LACKS:
      return { kind: "lacks", firstLacked: readIds(input) };
    case ReplyTag.FETCH:
      return { kind: "fetch", from: readIds(input) };
    case ReplyTag.RETURNED:
      return {
        kind: "returned",
        firstUnsaved: readIds(input),
        differing: input.readList(() => input.readAuthor()),
      };
    case ReplyTag.DENIED:
      return { kind: "denied", erase: input.readBoolean() };
    case ReplyTag.ARCHIVED:
      return { kind: "archived", successor: input.readString(), readable: input.readBoolean() };
    case ReplyTag.SUSPECTED:
      return { kind: "suspected" };
    default:
      throw new MalformedError(`unknown kind of reply: ${tag}`);
  }
}

function readWelcome(input: ByteReader): Welcome {
  const protocol = input.readInt();
  const node = input.readString();
  const user = input.readString();
  const role = ROLES[input.readInt()];
  if (!role) throw new MalformedError("a role is unknown");
  const welcome: Welcome = {
    kind: "welcome",
    protocol,
    node,
    user,
    role,
    members: readMembers(input),
  };
  if (input.hasMore) welcome.cluster = { issuer: input.readLong(), deskId: input.readLong() };
  return welcome;
}

/** They fill the rest of the message, which spares each keystroke a count. */
function readTags(input: ByteReader): string[] {
  const tags: string[] = [];
  while (input.hasMore) tags.push(input.readLong());
  return tags;
}

function readIds(input: ByteReader): Id[] {
  return input.readList(() => ({ author: input.readAuthor(), number: input.readInt() }));
}

function readMembers(input: ByteReader): Member[] {
  return input.readList(() => ({
    name: input.readString(),
    rack: input.readString(),
    url: input.readString(),
  }));
}

function readRefusal(input: ByteReader): Refusal {
  return { retryable: input.readBoolean(), reason: input.readString() };
}

function readPresence(input: ByteReader): Presence {
  return {
    key: input.readLong(),
    revision: input.readInt(),
    user: input.readString(),
    presenceBytes: input.readBytes(),
  };
}
