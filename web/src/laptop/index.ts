/** A laptop, for a browser or for Node: the twin of the Java package `sync.laptop`. */

export type {
  Annotation,
  AttributedText,
  Caret,
  Change,
  Deed,
  Edit,
  Field,
  FieldChange,
  FormattedText,
  Horizon,
  Id,
  IdRange,
  InlineStyle,
  Layer,
  ParagraphStyle,
  PastBody,
  Restyle,
  Section,
  SectionRange,
  Span,
  Step,
  Style,
  Version,
  Way,
} from "../text";
export {
  Author,
  ByteReader,
  ByteWriter,
  covers,
  Formatting,
  firstPassing,
  firstWhere,
  htmlOf,
  INLINE_STYLES,
  layerOf,
  MARK_FIELD,
  MAX_DELETIONS,
  ON,
  readVersion,
  SECTIONS,
  STYLES,
  StretchTable,
  spansBetween,
  takes,
  writeVersion,
} from "../text";
export type { Clock } from "./clock";
export {
  type CommentEvent,
  type CopiedRun,
  decodeComment,
  encodeComment,
  fitsAnnotation,
  inAnnotations,
  MAX_COMMENT_LENGTH,
  MAX_PART_RUN_BYTES,
  MAX_QUOTE_LENGTH,
  MAX_SEEN_AUTHORS,
  MAX_SUGGESTION_LENGTH,
  maxPartsFor,
  type Passage,
  type Replaced,
  type SuggestedStyles,
  type WordingEvent,
} from "./comment-codec";
export { type Network, webSockets } from "./connection/network";
export { GIVEN_UP, HALF_TYPED, isShortened } from "./embargo";
export { EMBARGO_TIME_RULE, timeIn } from "./embargo-time";
export type { Arrived } from "./incoming-edits";
export { LANGUAGE_RULE, mayBeLanguage } from "./language";
export { Laptop, type LaptopOptions } from "./laptop";
export { mergeInWorker } from "./merger";
export type { Person } from "./presence";
export { isRemake, Remakes } from "./remakes";
export { parseId, spellId } from "./spelled-id";
export { IndexedDbStorage } from "./store/indexed-db-storage";
export type { Storage, StorySummary } from "./store/storage";
export {
  type FieldName,
  isSection,
  type ReadonlyReplica,
  type Story,
  type StoryVersion,
} from "./story";
export type { StoryState } from "./story-state";
