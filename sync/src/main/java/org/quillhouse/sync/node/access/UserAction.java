package org.quillhouse.sync.node.access;

import org.quillhouse.sync.UserRole;

/// Something that a user asks to do, with the least role that may do it.
public enum UserAction {
  /// Read the feed, and the items that it lists.
  READ_WIRE(UserRole.WIRE),

  /// Connect a laptop, search, or ask for a story's access list or sign-offs.
  BROWSE(UserRole.READER),

  /// Ask for a story's homes. An admin is told even while they are down.
  LOCATE(UserRole.READER),

  /// See a story in a list or a search.
  FIND(UserRole.READER),

  /// Read or watch a story's text and history.
  READ(UserRole.READER),

  /// Bring back edits that a cluster once saved. They need a receipt, so a reader may.
  RETURN_EDITS(UserRole.READER),

  EDIT(UserRole.REPORTER),

  /// Change who may use a story.
  SHARE(UserRole.REPORTER),

  /// Make an annotation that counts as an editor's, such as a check.
  ANNOTATE_AS_EDITOR(UserRole.EDITOR),

  /// Make any sign-off.
  SIGN_OFF(UserRole.EDITOR),

  /// Put a story's words into a sign-off, which a hold or a kill does not.
  SIGN_WORDS(UserRole.EDITOR),

  /// Read signed words that customers cannot: those under embargo or killed.
  READ_OFF_THE_WIRE(UserRole.EDITOR),

  ADMINISTER(UserRole.ADMIN);

  private final UserRole leastRole;

  UserAction(UserRole leastRole) {
    this.leastRole = leastRole;
  }

  public UserRole leastRole() {
    return leastRole;
  }
}
