package org.quillhouse.sync;

/// The one rule for the names of stories, laptops and nodes, which keeps them safe in paths and
/// keys.
public final class Names {
  public static final String RULE =
      "1 to 128 of A-Z a-z 0-9 . _ -, starting with a letter or digit";

  private static final int MAX_LENGTH = 128;

  /// Starts the id of a story that the nodes keep for themselves, and that no laptop may open.
  public static final String INTERNAL = "_";

  /// The user under whose name nodes write a story's access records.
  public static final String ACCESS_USER = "(access)";

  /// The user of the statements that nodes put in internal stories.
  public static final String STATEMENT_USER = "(sign-off)";

  /// In an internal id, comes before the id of the story that it is attached to.
  private static final char ATTACHED = '@';

  private static final String AUDITS = attachedTo("", "audit");

  private Names() {}

  /// Not a regular expression, since a list asks this of every story that has changed.
  public static boolean isValid(String name) {
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      boolean mayBeFirst =
          ('a' <= c && c <= 'z') || ('A' <= c && c <= 'Z') || ('0' <= c && c <= '9');
      if (!mayBeFirst && (i == 0 || (c != '.' && c != '_' && c != '-'))) {
        return false;
      }
    }
    return !name.isEmpty() && name.length() <= MAX_LENGTH;
  }

  public static boolean isInternal(String story) {
    if (!story.startsWith(INTERNAL)) {
      return false;
    }
    int at = story.indexOf(ATTACHED);
    return at < 0
        ? isValid(story.substring(INTERNAL.length()))
        : isValid(story.substring(INTERNAL.length(), at)) && isValid(story.substring(at + 1));
  }

  /// The id of an internal story that is in the same shard as `story`, and so has the same homes.
  public static String attachedTo(String story, String name) {
    return INTERNAL + name + ATTACHED + story;
  }

  /// The internal story that says who has opened and read `story`.
  public static String auditOf(String story) {
    return AUDITS + story;
  }

  public static boolean isAudit(String id) {
    return id.startsWith(AUDITS);
  }

  /// The story whose id decides the shard of this one: itself, unless it is [#attachedTo] another.
  public static String placedWith(String story) {
    return story.startsWith(INTERNAL) ? story.substring(story.indexOf(ATTACHED) + 1) : story;
  }
}
