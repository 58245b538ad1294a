package org.quillhouse.node.http;

import java.util.List;
import java.util.stream.Stream;
import org.quillhouse.node.config.TextHash;

/// The tags of a request's `If-Match` or `If-None-Match` (RFC 9110). A text's tag is its SHA-256 in
/// quotation marks, so every node gives the same, and a script can work it out.
///
/// @param tags empty if the request has no such header
public record EntityTags(List<String> tags) {
  public static String of(byte[] utf8) {
    return '"' + TextHash.sha256(utf8) + '"';
  }

  public static String of(Iterable<byte[]> utf8) {
    return '"' + TextHash.sha256(utf8) + '"';
  }

  /// A header that is there but blank gives a tag that matches nothing.
  public static EntityTags in(ApiRequest request, String header) {
    return new EntityTags(
        request.headers(header).stream()
            .flatMap(line -> Stream.of(line.split(",", -1)))
            .map(String::strip)
            .toList());
  }

  public boolean isWildcard() {
    return tags.equals(List.of("*"));
  }

  public boolean isAbsent() {
    return tags.isEmpty();
  }

  public boolean lists(String text) {
    return !isAbsent() && tags.contains('"' + TextHash.sha256(text) + '"');
  }
}
