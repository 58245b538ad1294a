import { ByteWriter, type Version, writeVersion } from "../../text";
import type { FormatRange } from "./protocol";
import { type Receipt, writeReceipts } from "./receipt";

/** What a laptop says to a node. `docs/integrate/protocol.md` gives the meaning of each. */
export type Request =
  | { kind: "hello"; protocols: FormatRange; token: string }
  | { kind: "ping"; id: number }
  | { kind: "open"; subscriptionId: number; story: string; version: Version }
  | { kind: "watch"; subscriptionId: number; story: string; node: string }
  | { kind: "close"; subscriptionId: number }
  | { kind: "more"; subscriptionId: number }
  | { kind: "offer"; subscriptionId: number; standalone: boolean; batch: Uint8Array }
  | { kind: "upload"; subscriptionId: number; fingerprint: string }
  | { kind: "showReceipts"; subscriptionId: number; more: boolean; receipts: readonly Receipt[] }
  | { kind: "return"; subscriptionId: number; batch: Uint8Array }
  | { kind: "here"; subscriptionId: number; presenceBytes: Uint8Array };

/** The first byte of each request. A laptop's family of messages has 1 to 31, and 128 to 191. */
export const RequestTag = {
  HELLO: 1,
  PING: 2,
  OPEN: 3,
  CLOSE: 4,
  MORE: 5,
  OFFER: 6,
  OFFER_STANDALONE: 7,
  HERE: 8,
  WATCH: 9,
  SHOW_RECEIPTS: 10,
  RETURN: 11,
  UPLOAD: 12,
} as const;

export function encodeRequest(request: Request): Uint8Array<ArrayBuffer> {
  return written(request).toBytes();
}

function written(request: Request): ByteWriter {
  switch (request.kind) {
    case "hello":
      return begin(RequestTag.HELLO, request.protocols.oldest)
        .writeVarint(request.protocols.newest)
        .writeString(request.token);
    case "ping":
      return begin(RequestTag.PING, request.id);
    case "open":
      return writeVersion(
        begin(RequestTag.OPEN, request.subscriptionId).writeString(request.story),
        request.version,
      );
    case "watch":
      return begin(RequestTag.WATCH, request.subscriptionId)
        .writeString(request.story)
        .writeString(request.node);
    case "close":
      return begin(RequestTag.CLOSE, request.subscriptionId);
    case "more":
      return begin(RequestTag.MORE, request.subscriptionId);
    case "offer":
      return begin(
        request.standalone ? RequestTag.OFFER_STANDALONE : RequestTag.OFFER,
        request.subscriptionId,
      ).writeBytes(request.batch);
    case "upload":
      return begin(RequestTag.UPLOAD, request.subscriptionId).writeLong(request.fingerprint);
    case "showReceipts":
      return writeReceipts(
        begin(RequestTag.SHOW_RECEIPTS, request.subscriptionId).writeByte(Number(request.more)),
        request.receipts,
      );
    case "return":
      return begin(RequestTag.RETURN, request.subscriptionId).writeBytes(request.batch);
    case "here":
      return begin(RequestTag.HERE, request.subscriptionId).writeBytes(request.presenceBytes);
  }
}

function begin(tag: number, firstField: number): ByteWriter {
  return new ByteWriter().writeByte(tag).writeVarint(firstField);
}
