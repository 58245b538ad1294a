package org.quillhouse.node.api;

import java.util.Base64;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.history.Version;

/// A [Version] as the HTTP API spells it: its bytes in base64url.
public final class VersionName {
  private VersionName() {}

  public static String of(Version version) {
    var out = new ByteWriter();
    version.write(out);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /// @throws HttpProblem 400 if it names no version
  public static Version parse(String name) {
    try {
      var in = new ByteReader(Base64.getUrlDecoder().decode(name));
      Version parsed = Version.read(in);
      in.expectEnd();
      return parsed;
    } catch (IllegalArgumentException | MalformedException _) {
      throw HttpProblem.badRequest("That is not a version.");
    }
  }
}
