/** The CRDT: the twin of the Java module `text`, with the same rules and the same bytes. */

export { type Adoption, type ManySteps, MergedReplica } from "./bulk/adoption";
export { type BadBatch, type BatchOutline, BulkMerge, type Merged } from "./bulk/bulk-merge";
export type { Range } from "./bulk/difference";
export { AuthorTable } from "./codec/author-table";
export { countOf, decodeBatch, decodeRows, encodeBatch, isPacked, packBatch } from "./codec/batch";
export { ByteReader } from "./codec/byte-reader";
export { ByteWriter } from "./codec/byte-writer";
export { Author, compareAuthors } from "./edit/author";
export {
  type Annotation,
  annotationEdit,
  arePrerequisitesMet,
  type CausalStamp,
  deleteEdit,
  type Edit,
  type Field,
  fieldEdit,
  type Insert,
  insertEdit,
  MAX_SAW,
  referencesOf,
  slice,
  totalWeight,
  transactionEnd,
} from "./edit/edit";
export { EditRows } from "./edit/edit-rows";
export { type Id, type IdRange, MAX_STEPS } from "./edit/id";
export { MalformedError } from "./edit/preconditions";
export { SECTIONS, type Section } from "./edit/section";
export { Formatting } from "./format/formatting";
export type { PastBody } from "./format/gaps";
export { htmlOf } from "./format/html";
export { MARK_FIELD, markFor, parseMark, spellMark } from "./format/mark";
export * from "./format/style";
export { overWholeParagraphs } from "./format/whole-paragraphs";
export { firstPassing, firstWhere } from "./history/bisection";
export type { History } from "./history/history";
export { TransactionAssembler } from "./history/transaction-assembler";
export {
  covers,
  raise,
  readVersion,
  type Version,
  versionWithin,
  writeVersion,
} from "./history/version";
export type { AttributedText, Deed, Step } from "./order/attributed-text";
export { MAX_DELETIONS } from "./order/nodes";
export type { Horizon, Way } from "./order/piece-walk";
export { StretchTable } from "./order/stretch-table";
export type { Change, SectionChange } from "./order/text-order";
export {
  type Caret,
  type FieldChange,
  Replica,
  type ReplicaImage,
  type SectionRange,
} from "./replica";
