package org.quillhouse.node.token;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;

/// Whose tokens a node has accepted, so that an operator can tell who a change of keys or an expiry
/// would cut off. It has one entry for each customer, and while the ring has several keys one for
/// each user. Any thread may call it.
public final class TokenUse {
  /// Stands for whoever makes tokens from a copy of the cluster's folder.
  public static final String COMMANDS = "(a node, a follower or another command)";

  /// A command that is still running asks more often than this.
  private static final Duration COMMAND_SILENCE = Duration.ofSeconds(5);

  /// A customer that has not asked for so long has gone, or has a new token at another node.
  private static final Duration CUSTOMER_SILENCE = Duration.ofDays(1);

  private static final int MAX_USERS = 100_000;

  /// A token that was accepted.
  ///
  /// @param key the id of the one that signed it
  public record Seen(String user, String key, Instant at, Instant expiresAt, boolean isCustomer) {}

  private record Holder(String user, KeyRing.Key key) {}

  private record Last(Instant at, Instant expiresAt, boolean isCustomer) {}

  private final Map<Holder, Last> last = new ConcurrentHashMap<>();

  void note(
      Authenticator.Pass pass,
      boolean isForOneRequest,
      KeyRing.Key key,
      KeyRing ring,
      Instant now) {
    // Names in brackets are the cluster's own.
    boolean isCommand = isForOneRequest || pass.user().startsWith("(");
    boolean isCustomer = !isCommand && pass.role() == UserRole.WIRE;
    if ((isCustomer || ring.keys().size() > 1) && last.size() < MAX_USERS) {
      last.put(
          new Holder(isCommand ? COMMANDS : pass.user(), key),
          new Last(now, Instant.ofEpochMilli(pass.expiresAtEpochMillis()), isCustomer));
    }
  }

  /// Each user's last token of each key, unless it has expired or its key has left the ring.
  public List<Seen> recent(KeyRing ring, Instant now) {
    last.entrySet().removeIf(it -> isForgotten(it.getKey(), it.getValue(), ring, now));
    return last.entrySet().stream()
        .map(it ->
            new Seen(
                it.getKey().user(),
                it.getKey().key().id(),
                it.getValue().at(),
                it.getValue().expiresAt(),
                it.getValue().isCustomer()))
        .toList();
  }

  /// Of these, the one that each user has used last.
  public static List<Seen> lastOfEach(Collection<Seen> all) {
    return List.copyOf(
        all.stream()
            .collect(
                Collectors.toMap(
                    Seen::user,
                    it -> it,
                    BinaryOperator.maxBy(Comparator.comparing(Seen::at)),
                    TreeMap::new))
            .values());
  }

  private static boolean isForgotten(Holder holder, Last token, KeyRing ring, Instant now) {
    if (!token.expiresAt().isAfter(now)
        || !(ring.keys().contains(holder.key()) || ring.customersKeys().contains(holder.key()))) {
      return true;
    } else if (token.isCustomer()) {
      return token.at().plus(CUSTOMER_SILENCE).isBefore(now);
    }
    return ring.keys().size() == 1
        || (holder.user().equals(COMMANDS) && token.at().plus(COMMAND_SILENCE).isBefore(now));
  }
}
