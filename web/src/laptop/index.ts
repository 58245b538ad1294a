/** A laptop, for a browser or for Node: the twin of the Java package `sync.laptop`. */

export type {
  Annotation,
  Caret,
  Change,
  Deed,
  Edit,
  FieldChange,
  IdRange,
  Run,
  Section,
  Stretch,
} from "../text";
export { Author, SECTIONS } from "../text";
export type { Clock } from "./clock";
export type { Person } from "./company";
export { IndexedDbStorage } from "./indexed-db-storage";
export { Laptop, type LaptopOptions } from "./laptop";
export { type Network, webSockets } from "./network";
export type { Storage, StorySummary } from "./storage";
export { type FieldName, isSection, type Story, type StoryVersion } from "./story";
