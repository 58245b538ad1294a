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

/** What a node says to a laptop. `docs/protocol.md` gives the meaning of each. */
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

/** Another issuer with the same desk is a restore. Another desk never had the user's words. */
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
  | { kind: "chunk"; remainingWeight: number; page: boolean; batch: Uint8Array }
  | { kind: "live"; authors: Author[] }
  | { kind: "edits"; batch: Uint8Array }
  | { kind: "saved"; acks: { nonce: string; count: number }[] }
  | { kind: "progress"; savedSteps: number; withholding: boolean }
  | ({ kind: "refused" } & Refusal)
  | { kind: "reopen" }
  | { kind: "elsewhere" }
  | { kind: "signedOff" }
  | { kind: "receipt"; nonce: string; count: number; graceMillis: number }
  | { kind: "forked"; nonce: string; number: number }
  | { kind: "lacks"; firstLacked: Id[] }
  | { kind: "nearer"; node: string }
  | ({ kind: "archived" } & Archived)
  | { kind: "presences"; presences: Presence[] };

/** @throws MalformedError if `bytes` are not exactly one reply that is meant for a laptop */
export function decodeReply(bytes: Uint8Array): Reply {
  const input = new ByteReader(bytes);
  const reply = readReply(input.readByte(), input);
  input.expectEnd();
  return reply;
}

function readReply(kind: number, input: ByteReader): Reply {
  switch (kind) {
    case 1:
      return readWelcome(input);
    case 31:
      return {
        kind: "incompatible",
        protocols: { oldest: input.readInt(), newest: input.readInt() },
      };
    case 2:
      return { kind: "rejected", ...readRefusal(input) };
    case 3:
      return { kind: "pong", id: input.readVarint() };
    case 62:
      return { kind: "busy", gapMillis: input.readInt() };
    case 14:
      return { kind: "members", members: readMembers(input) };
    default:
      return { subscriptionId: input.readInt(), ...readSubscriptionReply(kind, input) };
  }
}

function readSubscriptionReply(kind: number, input: ByteReader): SubscriptionReply {
  switch (kind) {
    case 4:
      return { kind: "homes", names: input.readList(() => input.readString()) };
    case 5:
      return {
        kind: "chunk",
        remainingWeight: input.readVarint(),
        page: input.readBoolean(),
        batch: input.readBytes(),
      };
    case 6:
      return { kind: "live", authors: input.readList(() => input.readAuthor()) };
    case 7:
      return { kind: "edits", batch: input.readBytes() };
    case 8:
      return {
        kind: "saved",
        acks: input.readList(() => ({ nonce: input.readLong(), count: input.readInt() })),
      };
    case 9:
      return { kind: "refused", ...readRefusal(input) };
    case 10:
      return { kind: "reopen" };
    case 11:
      return { kind: "elsewhere" };
    case 12:
      return { kind: "presences", presences: input.readList(() => readPresence(input)) };
    case 13:
      return { kind: "nearer", node: input.readString() };
    case 16:
      return {
        kind: "receipt",
        nonce: input.readLong(),
        count: input.readInt(),
        graceMillis: input.readInt(),
      };
    case 48:
      return { kind: "signedOff" };
    case 17:
      return { kind: "forked", nonce: input.readLong(), number: input.readInt() };
    case 107:
      return {
        kind: "lacks",
        firstLacked: input.readList(() => ({
          author: input.readAuthor(),
          number: input.readInt(),
        })),
      };
    case 19:
      return { kind: "archived", successor: input.readString(), readable: input.readBoolean() };
    case 54:
    case 80:
      return { kind: "progress", savedSteps: input.readVarint(), withholding: kind === 80 };
    default:
      throw new MalformedError(`unknown kind of reply: ${kind}`);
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
