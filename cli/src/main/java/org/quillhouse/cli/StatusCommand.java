package org.quillhouse.cli;

import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.keys.NodesKeys;
import org.quillhouse.node.api.ClusterStatus;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.backup.FollowRoutes;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "status",
    description =
        "Shows the nodes and their builds, the racks, and shards short of a copy. Fails if any is short, if ZooKeeper could not replace the next node to die, or if nodes disagree on a format.")
final class StatusCommand implements Callable<Integer> {
  @Mixin FolderOption dir;

  @Option(names = "--json", description = "Prints one JSON object instead of a table.")
  boolean json;

  @Override
  public Integer call() {
    var folder = dir.folder();
    var members = new LinkedHashMap<String, Member>();
    folder.clusterFile().nodes().forEach(node -> members.put(node.name(), node.member()));
    var views = new HashMap<String, NodeStatus>();
    var refusing = new TreeSet<String>();
    OptionalLong lagMillis;
    NodesKeys keys;
    try (var admin = new AdminClient(folder)) {
      ask(admin, members.values(), views, refusing);
      // This copy of cluster.json may not know of nodes that were added from another.
      List<Member> others =
          views.values().stream()
              .flatMap(view -> view.members().stream())
              .filter(member -> members.putIfAbsent(member.name(), member) == null)
              .toList();
      ask(admin, others, views, refusing);
      List<Member> running =
          members.values().stream().filter(it -> views.containsKey(it.name())).toList();
      lagMillis = backupLag(admin, running);
      keys = NodesKeys.ask(admin, running);
    }
    if (!refusing.isEmpty()) {
      String trouble =
          "these nodes run, but have another cluster.key than %s, or a wrong clock: %s"
              .formatted(folder.path(), String.join(", ", refusing));
      if (views.isEmpty()) {
        throw new SetupException(trouble);
      }
      System.err.println("Shown as down, since " + trouble);
    }
    ClusterStatus status = ClusterStatus.of(members.values(), views);
    KeyRing ring = folder.secret().ring();
    if (json) {
      ObjectNode all = Json.MAPPER.valueToTree(status);
      lagMillis.ifPresent(it -> all.put("backupLagMillis", it));
      all.putPOJO("onOldKeys", keys.usersOfOldKeys(ring));
      System.out.println(all);
    } else {
      System.out.print(status.table());
      lagMillis.ifPresent(it ->
          System.out.printf(Locale.ROOT, "The lag of backup --follow is %.1f s.%n", it / 1000.0));
      keys.describe(ring, Instant.now()).forEach(System.out::println);
    }
    return status.isHealthy() ? 0 : 1;
  }

  /// The least that any node has heard, since the follower may not reach them all.
  private static OptionalLong backupLag(AdminClient admin, List<Member> running) {
    var answers =
        running.stream()
            .map(it ->
                admin.ask(
                    admin.request(it.url() + FollowRoutes.LAG).build(), FollowRoutes.Lag.class))
            .toList();
    return answers.stream()
        .flatMap(it -> it.join().map(FollowRoutes.Lag::millis).stream())
        .mapToLong(it -> it)
        .min();
  }

  /// @param refusing gets the nodes that do not take this folder's token
  private static void ask(
      AdminClient admin,
      Collection<Member> whom,
      Map<String, NodeStatus> views,
      Set<String> refusing) {
    var answers = new LinkedHashMap<String, CompletableFuture<HttpAnswer>>();
    for (Member member : whom) {
      answers.put(member.name(), admin.askForView(member.url()));
    }
    answers.forEach((name, pending) -> {
      HttpAnswer answer = pending.join();
      admin.viewIn(answer).ifPresent(view -> views.put(view.node(), view));
      if (answer.status() == 401
          || answer.detail().filter(it -> it.contains(Tokens.LACKS_KEY)).isPresent()) {
        refusing.add(name);
      }
    });
  }
}
