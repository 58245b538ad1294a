package org.quillhouse.sync.node.access;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;

/// Decides whether a user may do something. Callers only put the answer into their own protocol.
///
/// It goes by the orders that this node has heard of. A node that was away may hear of one while it
/// reads a story, so a caller asks again before it gives the story out. It is as safe for threads
/// as its `archivings` are.
public record AccessPolicy(Archivings archivings) {
  /// What the policy needs to know of `archive`.
  public interface Archivings {
    Archivings NONE = new NoArchivings();

    /// The story that people now write in, or null unless this one is archived.
    @Nullable String successorOf(String story);

    /// Whether `archive` has stopped the story's edits. It may have no successor yet.
    boolean isFrozen(String story);

    /// Whether this is a successor that `archive` has not yet completed.
    boolean isUnfinished(String story);

    /// Whether the story's edits have been erased for good.
    boolean isPurged(String story);

    /// The stories of this line that have been open, latest first. The first that has an access
    /// list governs them all.
    List<String> lineOf(String story);
  }

  public sealed interface Decision {}

  public record Allowed() implements Decision {}

  public record NeedsRole(UserRole role) implements Decision {}

  public record Archived(String successor) implements Decision {}

  /// Its edits are gone, also for admins.
  public record Purged() implements Decision {}

  /// Not now: the story is about to be archived, or is an unfinished successor.
  public record Frozen() implements Decision {}

  /// The story is restricted to others. The user must not learn that there is one.
  public record Hidden() implements Decision {}

  /// Not now: the story is closed after a loss, and the user was on its list.
  public record AwaitsConfirm() implements Decision {
    /// What the user is told, on a laptop and over HTTP.
    public static final String REASON =
        "the desk was restored or rebuilt, and this story waits for an admin to run `quillhouse confirm`";
  }

  public record NeedsAccess(AccessLevel level) implements Decision {}

  /// Writes the text that `archive` carries on. Many users may have written it, so it is not held
  /// to one user's share.
  public static final String ARCHIVE_USER = "(archive)";

  private static final Decision ALLOWED = new Allowed();

  /// Applies each rule in turn: the role, and then archiving.
  ///
  /// @param story null if the action concerns no one story, or that is not yet known
  public Decision decide(Authenticator.Pass user, UserAction action, @Nullable String story) {
    if (!user.role().includes(action.leastRole())) {
      return new NeedsRole(action.leastRole());
    }
    return story == null ? ALLOWED : byArchiving(user, action, story);
  }

  /// The same, with the story's access list between those two.
  public Decision decide(
      Authenticator.Pass user, UserAction action, @Nullable String story, StoryAccess access) {
    if (access.isRestricted() && user.role().includes(action.leastRole())) {
      AccessLevel level = access.levelOf(user);
      if (!level.includes(levelFor(action))) {
        if (access.keepsWaiting(user)) {
          return new AwaitsConfirm();
        }
        return level == AccessLevel.NONE ? new Hidden() : new NeedsAccess(levelFor(action));
      }
    }
    return decide(user, action, story);
  }

  private static AccessLevel levelFor(UserAction action) {
    return switch (action) {
      case READ_WIRE -> AccessLevel.NONE;
      case BROWSE, LOCATE, FIND, READ, RETURN_EDITS, READ_OFF_THE_WIRE -> AccessLevel.READ;
      case EDIT, ANNOTATE_AS_EDITOR, SIGN_OFF, SIGN_WORDS -> AccessLevel.WRITE;
      case SHARE, ADMINISTER -> AccessLevel.MANAGE;
    };
  }

  public boolean allows(Authenticator.Pass user, UserAction action, @Nullable String story) {
    return decide(user, action, story) instanceof Allowed;
  }

  private Decision byArchiving(Authenticator.Pass user, UserAction action, String story) {
    Decision ofDraft = isUnfinishedFor(user, story) ? new Frozen() : ALLOWED;
    if (action == UserAction.READ && archivings.isPurged(story)) {
      ofDraft = new Purged();
    }
    return switch (action) {
      // A line's sign-offs outlive its stories. An annotation is an EDIT as well.
      case READ_WIRE, BROWSE, LOCATE, ANNOTATE_AS_EDITOR, SIGN_OFF, READ_OFF_THE_WIRE, ADMINISTER ->
          ALLOWED;
      case READ -> user.role().includes(UserRole.ADMIN) ? ofDraft : unlessArchived(story, ofDraft);
      case FIND, SIGN_WORDS -> unlessArchived(story, ofDraft);
      case EDIT, RETURN_EDITS, SHARE ->
          unlessArchived(story, archivings.isFrozen(story) ? new Frozen() : ofDraft);
    };
  }

  /// Whether the user must wait for `archive` to complete this successor.
  public boolean isUnfinishedFor(Authenticator.Pass user, String story) {
    return archivings.isUnfinished(story)
        && archivings.successorOf(story) == null
        && !isArchiver(user);
  }

  /// Whether this is the `archive` command, which writes a successor's list and text.
  public static boolean isArchiver(Authenticator.Pass user) {
    return user.user().equals(ARCHIVE_USER) && user.role() == UserRole.ADMIN;
  }

  private Decision unlessArchived(String story, Decision otherwise) {
    String successor = archivings.successorOf(story);
    return successor == null ? otherwise : new Archived(successor);
  }
}
