package org.quillhouse.sync.node.storage;

/// What a disk has of a story besides saved edits. It is kept with the story's digest.
public enum StoryForm {
  /// Nothing, so all its edits are saved.
  QUIET,
  /// A log, and perhaps pledges.
  LOGGED,
  /// A quarantine, and perhaps a log. Releases up to 0.3.0 marked any log in this way too.
  DISPUTED;

  public static StoryForm of(boolean hasLog, boolean hasQuarantine) {
    return hasQuarantine ? DISPUTED : hasLog ? LOGGED : QUIET;
  }
}
