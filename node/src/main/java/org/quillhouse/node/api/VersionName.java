package org.quillhouse.node.api;

import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.history.Version;

/// A [Version] as the HTTP API spells it: its bytes in base64url. A dot and a count may follow, of
/// its reader's writes that changed nothing and so are in no version. Only a PATCH looks at that.
public final class VersionName {
  private static final Pattern COUNT = Pattern.compile("\\.([1-9][0-9]{0,8})\\z");

  private VersionName() {}

  public static String of(Version version, int unchanged) {
    return of(version) + (unchanged == 0 ? "" : "." + unchanged);
  }

  public static int unchangedIn(String name) {
    Matcher count = COUNT.matcher(name);
    return count.find() ? Integer.parseInt(count.group(1)) : 0;
  }

  public static String of(Version version) {
    var out = new ByteWriter();
    version.write(out);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /// @throws HttpProblem 400 if it names no version
  public static Version parse(String name) {
    try {
      var in = new ByteReader(Base64.getUrlDecoder().decode(COUNT.matcher(name).replaceFirst("")));
      Version parsed = Version.read(in);
      in.expectEnd();
      return parsed;
    } catch (IllegalArgumentException | MalformedException _) {
      throw HttpProblem.badRequest("That is not a version.");
    }
  }
}
