package org.quillhouse.trials.faults.rig;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/// A story as the load knows it. It hands out each code point once, so that the checker can follow
/// every character, and knows who still waits for a save. Any thread may call it.
public final class TrackedStory {
  private static final int SURROGATES = Character.MAX_SURROGATE - Character.MIN_SURROGATE + 1;
  static final int ALPHABET = Character.MAX_CODE_POINT + 1 - SURROGATES;
  private static final int RESERVE = 2_000;

  /// Where stories' alphabets start: at the control characters, and just before each point at which
  /// UTF-8 or UTF-16 gets longer, a line separator, the surrogates or the byte order mark.
  private static final int[] STARTS = {0, 0x70, 0x7F0, 0x2020, 0xD7F0, 0xF6F0, 0xF7F0, 0x1_EE00};

  private final String id;
  private final int start;
  private final AtomicInteger usedCount = new AtomicInteger();
  private final Map<String, Long> lastUnsaved = new ConcurrentHashMap<>();
  private volatile long lastEditMicros;

  TrackedStory(String id) {
    this.id = id;
    start = STARTS[Math.floorMod(id.hashCode(), STARTS.length)];
  }

  public String id() {
    return id;
  }

  /// Characters that this story has never had; fewer, or none, once Unicode has run out.
  public String nextCharacters(int count) {
    int from = usedCount.getAndUpdate(before -> Math.min(ALPHABET, before + count));
    var text = new StringBuilder();
    for (int i = from; i < Math.min(ALPHABET, from + count); i++) {
      int index = (start + i) % ALPHABET;
      text.appendCodePoint(index < Character.MIN_SURROGATE ? index : index + SURROGATES);
    }
    return text.toString();
  }

  /// Whether the desk must stop inserting. The last few code points are for a fault's own edits.
  public boolean isFull() {
    return codePointsLeft() < RESERVE;
  }

  public int codePointsUsed() {
    return usedCount.get();
  }

  private int codePointsLeft() {
    return ALPHABET - usedCount.get();
  }

  /// Never hands out these characters again, nor any before them.
  void markUsed(String text) {
    int last = text.codePointBefore(text.length());
    int index = last < Character.MIN_SURROGATE ? last : last - SURROGATES;
    usedCount.accumulateAndGet(Math.floorMod(index - start, ALPHABET) + 1, Math::max);
  }

  public void touched(long atMicros) {
    lastEditMicros = atMicros;
  }

  public void edited(String laptop, long edit, long atMicros) {
    lastUnsaved.put(laptop, edit);
    touched(atMicros);
  }

  public void saved(String laptop, long edit) {
    lastUnsaved.computeIfPresent(laptop, (_, last) -> last <= edit ? null : last);
  }

  void forget(String laptop) {
    lastUnsaved.remove(laptop);
  }

  public boolean isSaved() {
    return lastUnsaved.isEmpty();
  }

  long lastEditMicros() {
    return lastEditMicros;
  }
}
