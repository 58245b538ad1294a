package org.quillhouse.sync.node.pacing;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;

/// Estimates from a story's saved edits whether many people are typing, and how many backlogs are
/// coming in, for [OfflineEditThrottle]. Every node that has the story sees the same edits, so the
/// nodes agree without exchanging messages.
///
/// A keystroke is saved alone, whereas a slice of a backlog is a *streak* of 16 or more edits by
/// one author. It costs a few comparisons for each edit.
public final class TypingActivity {
  public static final int STREAK_EDITS = 16;

  /// People count as a crowd if together they type more than one key in this time.
  private static final int CROWD_KEY_MILLIS = 30;

  /// How long a crowd must have typed to count, and must have stopped to count no more.
  private static final int CROWD_MILLIS = 250;

  private static final int BACKLOG_MILLIS = 400;

  /// When each author's last streak was saved, oldest first.
  private final SequencedMap<Author, Long> streaks = new LinkedHashMap<>();

  private @Nullable Author lastAuthor;
  private long lastMillis;
  private int streak;
  private long typingUntilMillis = Long.MIN_VALUE;

  public void onSaved(Author author, long nowMillis) {
    boolean sameAuthor = author.equals(lastAuthor);
    if (!sameAuthor && streak < STREAK_EDITS) {
      long until = Math.max(typingUntilMillis, nowMillis) + CROWD_KEY_MILLIS;
      typingUntilMillis = Math.min(until, nowMillis + 2 * CROWD_MILLIS);
    }
    streak = sameAuthor && nowMillis - lastMillis <= 1 ? streak + 1 : 1;
    lastAuthor = author;
    lastMillis = nowMillis;
    if (streak == STREAK_EDITS) {
      forgetOldStreaks(nowMillis);
      streaks.putLast(author, nowMillis);
    }
  }

  boolean isCrowdTyping(long nowMillis) {
    return typingUntilMillis > nowMillis + CROWD_MILLIS;
  }

  int backlogs(long nowMillis) {
    forgetOldStreaks(nowMillis);
    return streaks.size();
  }

  private void forgetOldStreaks(long nowMillis) {
    while (!streaks.isEmpty() && nowMillis - streaks.firstEntry().getValue() > BACKLOG_MILLIS) {
      streaks.pollFirstEntry();
    }
  }
}
