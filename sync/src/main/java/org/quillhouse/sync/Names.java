package org.quillhouse.sync;

import java.util.regex.Pattern;

/// The one rule for the names of stories, laptops and nodes, which keeps them safe in paths and
/// keys.
public final class Names {
  public static final String RULE =
      "1 to 128 of A-Z a-z 0-9 . _ -, starting with a letter or digit";

  private static final Pattern VALID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  /// Starts the id of a story that the nodes keep for themselves, and that no laptop may open.
  public static final String INTERNAL = "_";

  private Names() {}

  public static boolean isValid(String name) {
    return VALID.matcher(name).matches();
  }

  public static boolean isInternal(String story) {
    return story.startsWith(INTERNAL) && isValid(story.substring(INTERNAL.length()));
  }
}
