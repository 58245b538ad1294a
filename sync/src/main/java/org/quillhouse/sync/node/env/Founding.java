package org.quillhouse.sync.node.env;

import java.time.Duration;
import java.time.Instant;

/// When `init` or `restore` made the cluster.
///
/// Founders whose folders have never been used look the same at the cluster's first start as when
/// they are installed again where the cluster cannot reach them. So such a folder counts as a
/// founder's first only until the node is known to have run, and for at most a week (R11).
public record Founding(Instant at) {
  /// For a node that is known to have run, or whose configuration has no date.
  public static final Founding OVER = new Founding(Instant.MIN);

  private static final Duration WEEK = Duration.ofDays(7);

  /// A clock that is far behind proves nothing either.
  public boolean isRecentAt(long epochMillis) {
    Instant now = Instant.ofEpochMilli(epochMillis);
    return at.isAfter(now.minus(WEEK)) && at.isBefore(now.plus(WEEK));
  }
}
