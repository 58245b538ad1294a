import { ByteWriter, type Version, writeVersion } from "../../text";
import type { FormatRange } from "./protocol";

/** What a laptop says to a node. `docs/protocol.md` gives the meaning of each. */
export type Request =
  | { kind: "hello"; protocols: FormatRange; token: string }
  | { kind: "ping"; id: number }
  | { kind: "open"; subscriptionId: number; story: string; version: Version }
  | { kind: "watch"; subscriptionId: number; story: string }
  | { kind: "close"; subscriptionId: number }
  | { kind: "more"; subscriptionId: number }
  | { kind: "offer"; subscriptionId: number; standalone: boolean; batch: Uint8Array }
  | { kind: "upload"; subscriptionId: number; fingerprint: string }
  | { kind: "here"; subscriptionId: number; presenceBytes: Uint8Array };

export function encodeRequest(request: Request): Uint8Array<ArrayBuffer> {
  return written(request).toBytes();
}

function written(request: Request): ByteWriter {
  switch (request.kind) {
    case "hello":
      return begin(1, request.protocols.oldest)
        .writeVarint(request.protocols.newest)
        .writeString(request.token);
    case "ping":
      return begin(2, request.id);
    case "open":
      return writeVersion(
        begin(3, request.subscriptionId).writeString(request.story),
        request.version,
      );
    case "watch":
      return begin(54, request.subscriptionId).writeString(request.story);
    case "close":
      return begin(4, request.subscriptionId);
    case "more":
      return begin(5, request.subscriptionId);
    case "offer":
      return begin(request.standalone ? 7 : 6, request.subscriptionId).writeBytes(request.batch);
    case "upload":
      return begin(12, request.subscriptionId).writeLong(request.fingerprint);
    case "here":
      return begin(8, request.subscriptionId).writeBytes(request.presenceBytes);
  }
}

function begin(kind: number, firstField: number): ByteWriter {
  return new ByteWriter().writeByte(kind).writeVarint(firstField);
}
