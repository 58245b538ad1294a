package org.quillhouse.cli.keys;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.orders.KeyOrders;
import org.quillhouse.sync.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// Replaces a running cluster's key in three steps. Each waits for all running nodes to have taken
/// the one before, so at every moment each accepts what any other signs. A silent node is bound by
/// the [KeyOrders].
@Command(
    name = "keys",
    description = "Replaces the key behind tokens and nodes' proofs, while the cluster runs.")
public final class KeysCommand {
  /// A node looks at its file twice a second, and its ZooKeeper restarts a second later.
  private static final Duration REREAD_TIME = Duration.ofSeconds(10);

  private static final Duration POLL_TIME = Duration.ofMillis(300);

  @Command(name = "add", description = "Adds a new key to the ring. Nothing is signed with it yet.")
  int add(@Mixin FolderOption dir) throws InterruptedException {
    ClusterFolder folder = dir.folder();
    KeyRing ring = change(folder, folder.secret().ring(), KeyRing::withNewKey);
    System.out.printf("Added the key %s. Next, run `keys use`.%n", ring.newest());
    adviseCopying(folder, awaitNodes(folder, ring), ring);
    return 0;
  }

  @Command(name = "use", description = "Signs with the newest key, once every running node has it.")
  int use(@Mixin FolderOption dir) throws InterruptedException {
    ClusterFolder folder = dir.folder();
    KeyRing before = folder.secret().ring();
    if (!before.signing().equals(before.newest())) {
      requireEverywhere(folder, before, "the key " + before.newest());
    }
    KeyRing ring = change(folder, before, KeyRing::signingWithNewest);
    tellNodes(folder, ring, /* mustBindAll= */ false);
    System.out.printf(
        "Signing with the key %s.%s%n",
        ring.signing(),
        ring.ids().size() > 1 ? " Next, give everybody a new token, and run `keys drop`." : "");
    adviseCopying(folder, awaitNodes(folder, ring), ring);
    return 0;
  }

  @Command(
      name = "drop",
      description =
          "Drops all keys but the newest. Their tokens stop working, and their connections end.")
  int drop(@Mixin FolderOption dir) throws InterruptedException {
    ClusterFolder folder = dir.folder();
    KeyRing before = folder.secret().ring();
    if (!before.signing().equals(before.newest())) {
      throw new SetupException("the newest key does not sign yet; run `keys use` first");
    }
    List<String> cutOff =
        before.ids().size() > 1
            ? requireEverywhere(folder, before, "the ring from `keys use`").usersOfOldKeys(before)
            : List.of();
    // With one key there is no change of keys to end, and earlier clusters' receipts still count.
    KeyRing ring = change(folder, before, it -> it.ids().size() > 1 ? it.withOnlyNewest() : it);
    if (!cutOff.isEmpty()) {
      System.err.println(
          "These were still on an old key, and need a new token: " + NodesKeys.someOf(cutOff));
    }
    tellNodes(folder, ring, /* mustBindAll= */ true);
    NodesKeys nodes = awaitNodes(folder, ring);
    adviseCopying(folder, nodes, ring);
    if (!nodes.lacking(ring).isEmpty()) {
      throw new SetupException(
          "those nodes still have the old keys in their files; run this again once they have this one");
    }
    System.out.printf("No running node takes any key but %s.%n", ring.signing());
    return 0;
  }

  /// A silent node hears of it before it serves again.
  private static void tellNodes(ClusterFolder folder, KeyRing ring, boolean mustBindAll) {
    try (var admin = new AdminClient(folder)) {
      var order = new KeyOrders.Order(ring.signing().id(), ring.dropped(), mustBindAll);
      admin.order(KeyOrders.PATH, order, 0, KeyOrders.Outcome.class);
    }
  }

  private static KeyRing change(
      ClusterFolder folder, KeyRing expected, UnaryOperator<KeyRing> step) {
    return folder.exclusively(() -> {
      if (!folder.secret().ring().equals(expected)) {
        throw new SetupException("another command has just changed the keys; run this again");
      }
      KeyRing ring = step.apply(expected);
      folder.writeRing(ring);
      return ring;
    });
  }

  private static NodesKeys requireEverywhere(ClusterFolder folder, KeyRing ring, String what)
      throws InterruptedException {
    NodesKeys nodes = awaitNodes(folder, ring);
    if (!nodes.lacking(ring).isEmpty()) {
      throw new SetupException(
          "nothing was changed, since these nodes run without %s: %s. Copy %s into their folders"
              .formatted(what, String.join(", ", nodes.lacking(ring)), folder.secretFile()));
    }
    return nodes;
  }

  private static NodesKeys awaitNodes(ClusterFolder folder, KeyRing ring)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(REREAD_TIME);
    try (var admin = new AdminClient(folder)) {
      List<Member> members = admin.everyMember();
      while (true) {
        NodesKeys nodes = NodesKeys.ask(admin, members);
        if (nodes.lacking(ring).isEmpty() || Instant.now().isAfter(deadline)) {
          return nodes;
        }
        Thread.sleep(POLL_TIME);
      }
    }
  }

  private static void adviseCopying(ClusterFolder folder, NodesKeys nodes, KeyRing ring) {
    if (!nodes.lacking(ring).isEmpty()) {
      System.err.printf(
          "Copy %s into the folders of: %s.%n",
          folder.secretFile(), String.join(", ", nodes.lacking(ring)));
    }
    if (!nodes.down().isEmpty()) {
      System.err.printf(
          "These do not answer. Unless they run from this folder, copy %s to them before they start: %s.%n",
          folder.secretFile(), String.join(", ", nodes.down()));
    }
    System.err.println(
        "Every other copy of this folder needs that file too, as for `deliver` or the follower.");
  }
}
