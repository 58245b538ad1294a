package org.quillhouse.sync.quota;

import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/// One node's [Limit]s: their values, a [Quota] for each that users hold a part of, and a count of
/// the refusals. The core and the edges share it, so any thread may call it.
public final class Quotas {
  /// All who have shown no good token count as this one user.
  public static final String NOBODY = "(no token)";

  private static final System.Logger LOG = System.getLogger(Quotas.class.getName());

  /// What the objects of a connection, with TLS, and of a subscription take in the heap.
  private static final int CONNECTION_BYTES = 6 << 10;

  private static final int SUBSCRIPTION_BYTES = 2 << 10;

  private record Refusal(Limit limit, String user) {}

  private final Map<Limit, Long> values = new EnumMap<>(Limit.class);
  private final Map<Limit, Quota> quotas = new EnumMap<>(Limit.class);
  private final AtomicLongArray refusals = new AtomicLongArray(Limit.values().length);
  private final Set<Refusal> logged = ConcurrentHashMap.newKeySet();

  /// @param settings the limits that are not to have their defaults
  /// @param storiesBytes what all the stories in memory take, whoever asked for them
  /// @param buffers the memory that users' connections, subscriptions and queues may take together
  public Quotas(
      Map<Limit, Long> settings, long heapBytes, LongSupplier storiesBytes, Quota buffers) {
    for (Limit limit : Limit.values()) {
      long value = settings.getOrDefault(limit, limit.defaultFor(heapBytes));
      values.put(limit, value);
      switch (limit) {
        case CONNECTIONS -> quotas.put(limit, new Quota(value, buffers, CONNECTION_BYTES));
        case LINKS -> quotas.put(limit, new Quota(value, buffers, SUBSCRIPTION_BYTES));
        case KEPT_BYTES, HELD_BYTES, QUEUED_BYTES, UNFINISHED_BYTES, INTAKE_BYTES ->
            quotas.put(limit, new Quota(value, buffers, 1));
        case REQUESTS -> quotas.put(limit, new Quota(value));
        case STORY_BYTES -> quotas.put(limit, new Quota(value, storiesBytes));
        case WINDOWS_PER_STORY,
            WEIGHT_PER_SECOND,
            CORE_MILLIS_PER_SECOND,
            WRITTEN_BYTES_PER_DAY,
            DISPUTES_PER_STORY -> {
          // Each user has the whole of these.
        }
        case BYTES_PER_STORY, AUTHORS_PER_STORY -> {
          // Each story shares these among its own users.
        }
      }
    }
  }

  public long valueOf(Limit limit) {
    return Objects.requireNonNull(values.get(limit));
  }

  public Quota get(Limit limit) {
    return Objects.requireNonNull(quotas.get(limit), "users hold no part of this");
  }

  public Map<Limit, Quota> all() {
    return Collections.unmodifiableMap(quotas);
  }

  /// Counts a refusal, names the user in the log, and returns what to tell them.
  public String refuse(Limit limit, String user) {
    refusals.incrementAndGet(limit.ordinal());
    if (logged.add(new Refusal(limit, user))) {
      LOG.log(Level.WARNING, "The user \"{0}\" has reached the limit {1}", user, limit.key());
    }
    return limit.refusal();
  }

  public long refusals(Limit limit) {
    return refusals.get(limit.ordinal());
  }

  /// Has the log name users again that it has named already.
  public void logAfresh() {
    logged.clear();
  }
}
