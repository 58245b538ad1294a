package org.quillhouse.node.signoff;

import java.util.Optional;
import org.quillhouse.node.signoff.customer.FeedPlace;

/// A deliverer's cursor. After a loss, a customer with no saved place may have had one. So beside
/// the `live` cursor it has one that reads the whole feed for what amends older items, and is
/// dropped at the feed's end. The two go side by side, so that no new kill waits for that.
///
/// @param backlog is the empty string at the feed's start
public record PushCursor(String live, Optional<String> backlog) {
  private static final String SEPARATOR = ",";

  /// The same place, with a backlog from the feed's start.
  public static FeedPlace withBacklog(FeedPlace place) {
    return new FeedPlace(new PushCursor(place.cursor(), Optional.of("")).encode(), place.at());
  }

  static PushCursor parse(String text) {
    String[] parts = text.split(SEPARATOR, 2);
    return new PushCursor(parts[0], parts.length == 2 ? Optional.of(parts[1]) : Optional.empty());
  }

  String encode() {
    return live + backlog.map(it -> SEPARATOR + it).orElse("");
  }
}
