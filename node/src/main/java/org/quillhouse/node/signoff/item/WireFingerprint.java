package org.quillhouse.node.signoff.item;

import java.util.List;
import java.util.Map;

/// A hash of all that a sign-off sends, by which the story list tells a draft from what went out.
public final class WireFingerprint {
  /// The fields that go on the wire. A laptop may set any others.
  public static final List<String> FIELDS =
      List.of("slug", "headline", "byline", "dateline", "urgency", "embargo", "note");

  private WireFingerprint() {}

  public static String of(String bodySha256, Map<String, String> fields) {
    List<String> values = FIELDS.stream().map(name -> fields.getOrDefault(name, "")).toList();
    return SignOffRecord.hashOf(List.of(bodySha256, values));
  }
}
