package org.quillhouse.text.history;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// What readers have worked out from one [History], kept so that the next need only read what has
/// come since. A history shares this with its frozen copies, and it goes when they do.
///
/// A summary is lent to one reader at a time, and a second works out its own. It may be ahead of
/// the copy that the reader has, so the reader must check. None may refer to the history or hold
/// its words, and each must be small beside it, since no budget counts them. For any thread.
public final class Summaries {
  private record Key(Class<?> type, Object subject) {}

  private final Map<Key, Object> kept = new ConcurrentHashMap<>(0);

  /// @param subject tells summaries of one type apart
  public <T> @Nullable T take(Class<T> type, Object subject) {
    return type.cast(kept.remove(new Key(type, subject)));
  }

  public void keep(Object summary, Object subject) {
    kept.put(new Key(summary.getClass(), subject), summary);
  }
}
