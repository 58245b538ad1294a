package org.quillhouse.node.token;

import java.time.Duration;

/// What is assumed of the time of day on different machines. Only tokens and embargoes use it.
public final class ClockSkew {
  public static final Duration DIFFER_BY_AT_MOST = Duration.ofMillis(250);

  private ClockSkew() {}
}
