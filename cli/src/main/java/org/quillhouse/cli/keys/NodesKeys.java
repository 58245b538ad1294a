package org.quillhouse.cli.keys;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.KeyWatch;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.token.TokenUse;
import org.quillhouse.sync.Member;

/// What the nodes say of their keys, and of the tokens that they are shown.
///
/// @param reports by node
/// @param refusing the nodes that run, and do not say
/// @param down those that do not answer at all
public record NodesKeys(
    SortedMap<String, KeyWatch.Report> reports, List<String> refusing, List<String> down) {
  private static final Duration EXPIRY_WARNING = Duration.ofDays(7);
  private static final int MOST_NAMED = 50;

  public static NodesKeys ask(AdminClient admin, Collection<Member> nodes) {
    var answers = new TreeMap<String, CompletableFuture<HttpAnswer>>();
    nodes.forEach(
        it -> answers.put(it.name(), admin.send(admin.request(it.url() + KeyWatch.PATH).build())));
    var all = new NodesKeys(new TreeMap<>(), new ArrayList<>(), new ArrayList<>());
    answers.forEach((name, pending) -> {
      HttpAnswer answer = pending.join();
      answer
          .as(KeyWatch.Report.class)
          .ifPresentOrElse(
              it -> all.reports.put(name, it),
              () -> (answer.status() == 0 ? all.down : all.refusing).add(name));
    });
    return all;
  }

  /// The running nodes that do not go by exactly this ring.
  List<String> lacking(KeyRing ring) {
    return Stream.concat(
            refusing.stream(),
            reports.entrySet().stream()
                .filter(it -> !goesBy(it.getValue(), ring))
                .map(Map.Entry::getKey))
        .sorted()
        .toList();
  }

  /// Those whose last token was not signed by the ring's newest key.
  public List<String> usersOfOldKeys(KeyRing ring) {
    List<TokenUse.Seen> all =
        reports.values().stream().flatMap(it -> it.tokens().stream()).toList();
    // This very command has the newest, and must not hide another that does not.
    return Stream.concat(
            TokenUse.lastOfEach(all).stream(),
            all.stream().filter(it -> it.user().equals(TokenUse.COMMANDS)))
        .filter(it -> !it.key().equals(ring.newest().id()))
        .map(TokenUse.Seen::user)
        .distinct()
        .toList();
  }

  /// Lines for `status`. There are none while there is one key, and no token is about to expire.
  public List<String> describe(KeyRing ring, Instant now) {
    var lines = new ArrayList<String>();
    if (ring.ids().size() > 1
        || reports.values().stream()
            .anyMatch(it -> !it.keys().equals(ring.ids()) || !it.trouble().isEmpty())) {
      lines.add(
          "This folder has the keys %s, and signs with %s."
              .formatted(String.join(", ", ring.ids()), ring.signing()));
      reports.entrySet().stream()
          .collect(
              Collectors.groupingBy(
                  it -> wordsFor(it.getValue()),
                  TreeMap::new,
                  Collectors.mapping(Map.Entry::getKey, Collectors.joining(", "))))
          .forEach((words, nodes) -> lines.add("  " + nodes + ": " + words));
      List<String> users = usersOfOldKeys(ring);
      lines.add(
          users.isEmpty()
              ? "Nobody is known to use an old key."
              : "Still on an old key: " + someOf(users));
    }
    TokenUse.lastOfEach(reports.values().stream().flatMap(it -> it.tokens().stream()).toList())
        .stream()
        .filter(it -> it.isCustomer() && it.expiresAt().isBefore(now.plus(EXPIRY_WARNING)))
        .forEach(it ->
            lines.add(
                "The token of the customer %s expires at %s."
                    .formatted(it.user(), it.expiresAt())));
    return lines;
  }

  static String someOf(List<String> names) {
    return String.join(", ", names.subList(0, Math.min(MOST_NAMED, names.size())))
        + (names.size() > MOST_NAMED ? ", and %d more".formatted(names.size() - MOST_NAMED) : "");
  }

  private static boolean goesBy(KeyWatch.Report node, KeyRing ring) {
    return node.isApplied()
        && node.keys().equals(ring.ids())
        && node.signing().equals(ring.signing().id());
  }

  private static String wordsFor(KeyWatch.Report report) {
    return "%s, signing with %s%s"
        .formatted(
            String.join(", ", report.keys()),
            report.signing(),
            report.trouble().isEmpty() ? "" : "; " + report.trouble());
  }
}
