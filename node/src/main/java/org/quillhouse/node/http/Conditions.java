package org.quillhouse.node.http;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The entity tags in a request's `If-Match` and `If-None-Match`, and what RFC 9110 (13.1) makes of
/// them. A list is empty if the request has no such header. A blank header matches nothing.
public record Conditions(List<String> ifMatch, List<String> ifNoneMatch) {
  public static final Conditions NONE = new Conditions(List.of(), List.of());

  private static final List<String> ANY = List.of("*");

  public static Conditions of(ApiRequest request) {
    return new Conditions(tagsIn(request, "If-Match"), tagsIn(request, "If-None-Match"));
  }

  /// Whether it has `If-Match: *`.
  public boolean wantsAny() {
    return ifMatch.equals(ANY);
  }

  /// Whether it has `If-None-Match: *`.
  public boolean wantsNone() {
    return ifNoneMatch.equals(ANY);
  }

  /// For something that exists, and has this strong `tag` or none. The comparison is strong.
  public boolean failsIfMatch(@Nullable String tag) {
    return !ifMatch.isEmpty() && !wantsAny() && (tag == null || !ifMatch.contains(tag));
  }

  /// The same, but the comparison is weak.
  public boolean failsIfNoneMatch(@Nullable String tag) {
    return wantsNone()
        || (tag != null && (ifNoneMatch.contains(tag) || ifNoneMatch.contains("W/" + tag)));
  }

  /// The answer to a GET that would get `whole` if it had no conditions.
  ApiResponse applyTo(ApiResponse whole) {
    String tag = whole.headers().get("ETag");
    if (whole.status() != 200) {
      return whole;
    } else if (failsIfMatch(tag)) {
      return new HttpProblem(412, "It does not have the tag in If-Match.").response();
    }
    return failsIfNoneMatch(tag) ? whole.notModified() : whole;
  }

  private static List<String> tagsIn(ApiRequest request, String header) {
    return request.headers(header).stream()
        .flatMap(line -> Stream.of(line.split(",", -1)))
        .map(String::strip)
        .toList();
  }
}
