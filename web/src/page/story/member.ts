import type { Laptop } from "../../laptop";
import { copies } from "../offline/copies";

/** The user, and what they may do in one story. Nodes enforce it: this only decides what is offered. */
export interface Member {
  readonly user: string;
  /** The page loads again when this changes. */
  readonly mayWrite: boolean;
  readonly isEditor: boolean;
}

export function memberOf(laptop: Laptop, storyId: string): Member {
  return {
    user: laptop.user,
    mayWrite: laptop.role !== "reader" && !copies().get(storyId)?.isReadOnly,
    get isEditor() {
      return laptop.isEditor;
    },
  };
}
