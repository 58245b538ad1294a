package org.quillhouse.sync.quota;

import java.util.Arrays;
import java.util.Locale;

/// Each thing that a node's users share, with what a user who has had too much of it is told.
/// `docs/operate/node.md` says what each counts.
public enum Limit {
  CONNECTIONS("this user has too many connections to this node"),
  /// Subscriptions. The name is a key in the configuration and the metrics.
  LINKS("this user has too many stories open on this node"),
  STORY_BYTES("this user's open stories take too much of this node's memory"),
  KEPT_BYTES("this user is opening too much at once"),
  HELD_BYTES("too many of this user's edits are waiting for others that have not come"),
  QUEUED_BYTES("too much is waiting for this user to read it"),
  UNFINISHED_BYTES("too many of this user's messages are half sent or unanswered"),
  INTAKE_BYTES("too many of this user's messages are waiting to be handled"),
  REQUESTS("this user has too many requests under way"),
  WINDOWS_PER_STORY("this user has the story open in too many windows"),
  WEIGHT_PER_SECOND("this user is sending faster than a node allows"),
  CORE_MILLIS_PER_SECOND("this user is causing more work than a node allows"),
  WRITTEN_BYTES_PER_DAY("this user has written more than a node allows in a day"),
  BYTES_PER_STORY("this user has used up their share of the story's size limit"),
  AUTHORS_PER_STORY("this user has written in the story from too many laptops"),
  DISPUTES_PER_STORY("too many of this user's laptops have sent different edits under one id");

  private final String refusal;

  Limit(String refusal) {
    this.refusal = refusal;
  }

  /// @throws IllegalArgumentException if no limit has this [#key]
  public static Limit withKey(String key) {
    return Arrays.stream(values())
        .filter(limit -> limit.key().equals(key))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("there is no limit named " + key));
  }

  /// Its name in the configuration, the metrics and the log.
  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String refusal() {
    return refusal;
  }

  long defaultFor(long heapBytes) {
    return switch (this) {
      case CONNECTIONS -> Math.max(16_384, heapBytes / (32 << 10));
      case LINKS -> heapBytes / (8 << 10);
      case STORY_BYTES -> heapBytes / 2;
      case KEPT_BYTES, INTAKE_BYTES -> heapBytes / 8;
      case HELD_BYTES, UNFINISHED_BYTES -> 32L << 20;
      case QUEUED_BYTES -> 128L << 20;
      case REQUESTS -> 8_192;
      case WINDOWS_PER_STORY -> 16;
      case WEIGHT_PER_SECOND -> 1_000_000;
      case CORE_MILLIS_PER_SECOND -> 250;
      case WRITTEN_BYTES_PER_DAY -> 1L << 30;
      // A story beyond three eighths of the heap could not be loaded again.
      case BYTES_PER_STORY -> Math.min(176L << 20, heapBytes / 32 * 11);
      case AUTHORS_PER_STORY -> 32_768;
      case DISPUTES_PER_STORY -> 100;
    };
  }
}
