/** The CRDT: the twin of the Java module `text`, with the same rules and the same bytes. */
export { Author } from "./author";
export { AuthorTable } from "./author-table";
export { decodeBatch, encodeBatch, packBatch } from "./batch";
export { ByteReader } from "./byte-reader";
export { ByteWriter } from "./byte-writer";
export { MalformedError } from "./checks";
export {
  type Annotation,
  type Edit,
  endsInsideTransaction,
  referencesOf,
  slice,
  totalWeight,
  transactionEnd,
} from "./edit";
export type { History } from "./history";
export type { Id, IdRange } from "./id";
export { Reassembler } from "./reassembler";
export { type Caret, type FieldChange, Replica, type Run } from "./replica";
export { SECTIONS, type Section } from "./section";
export type { Deed, Stretch } from "./stretch";
export type { Change, SectionChange } from "./text-order";
export { covers, raise, type Version, versionWithin, writeVersion } from "./version";
