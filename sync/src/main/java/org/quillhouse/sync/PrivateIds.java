package org.quillhouse.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The ids of stories that are private from their first key: `private-OWNER-ANYTHING`, where OWNER
/// is [#ownerTagOf] a user. Until such a story is given a list, only that user may use it. So a
/// laptop can start one offline. The browser's `private-ids.ts` has the same rule.
public final class PrivateIds {
  private static final String PREFIX = "private-";
  private static final Pattern ID = Pattern.compile(PREFIX + "([0-9a-f]{16})-.+");

  private PrivateIds() {}

  /// The first 16 hexadecimal digits of the SHA-256 of the name's UTF-8.
  public static String ownerTagOf(String user) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(user.getBytes(UTF_8)), 0, 8);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /// Empty unless the id is a private one.
  public static Optional<String> ownerTagIn(String story) {
    return story.startsWith(PREFIX)
        ? Optional.of(ID.matcher(story)).filter(Matcher::matches).map(it -> it.group(1))
        : Optional.empty();
  }
}
