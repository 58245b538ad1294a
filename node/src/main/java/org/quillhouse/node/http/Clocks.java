package org.quillhouse.node.http;

import java.time.Duration;

/// What is assumed of the time of day on different machines. Only tokens and embargoes use it.
public final class Clocks {
  public static final Duration DIFFER_BY_AT_MOST = Duration.ofMillis(250);

  private Clocks() {}
}
