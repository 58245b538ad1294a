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

  /// Whether it says what it replaces. `If-Match: *` does not.
  public boolean namesATag() {
    return !ifMatch.isEmpty() && !wantsAny();
  }

  /// The value of each of the two headers.
  public Stream<String> spelled() {
    return Stream.of(ifMatch, ifNoneMatch).map(tags -> String.join(",", tags));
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

  /// Whether a request for a setting of the cluster is to be written. One that names the present
  /// `tag` always is, so that the tag changes and no earlier request with it can land later.
  ///
  /// @param isSet whether it has ever had a value
  /// @param isChange whether the request's value differs from the present one
  /// @throws HttpProblem for a change, unless this names `tag`, or names none and the setting was
  ///   never set
  public boolean callsForWrite(String setting, String tag, boolean isSet, boolean isChange) {
    if (!isChange) {
      return ifMatch.contains(tag);
    } else if (failsIfMatch(tag)) {
      throw new HttpProblem(412, "Somebody has just changed " + setting + ". Try again.");
    } else if (isSet && !namesATag()) {
      throw new HttpProblem(428, "To replace " + setting + ", send the ETag of a GET in If-Match.");
    }
    return true;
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
