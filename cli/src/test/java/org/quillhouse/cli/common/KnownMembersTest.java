package org.quillhouse.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.api.MembershipStatus;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.cluster.WitnessStatus;

final class KnownMembersTest {
  private List<Member> running = named("a1", "a2", "b1");
  private Instant now = Instant.EPOCH;

  @Test
  void aCommandOutlivesEveryNodeInItsFile(@TempDir Path dir) {
    var folder = new ClusterFolder(dir);
    folder.write(
        new ClusterFile(
            running.stream()
                .map(it -> new ClusterFile.Entry(it.name(), it.rack(), it.url(), "", ""))
                .toList(),
            null));
    var members = new KnownMembers(folder, () -> now, this::viewAt, url -> !isRunning(url));
    assertThat(members.get()).as("racks in turn").isEqualTo(named("a1", "b1", "a2"));

    for (List<Member> next : List.of(named("b1", "a3"), named("a3", "b2"), named("b2", "a4"))) {
      running = next;
      for (int i = 0; i < 10; i++) {
        now = now.plusSeconds(2);
        members.get();
      }
    }

    assertThat(members.get()).containsAll(running).doesNotContainAnyElementsOf(named("a3"));
  }

  private boolean isRunning(String url) {
    return running.stream().anyMatch(it -> it.url().equals(url));
  }

  private CompletableFuture<Optional<NodeStatus>> viewAt(String url) {
    var membership = new MembershipStatus(true, List.of(), true, "");
    var view =
        new NodeStatus(
            "n",
            "",
            Formats.NODE_PROTOCOL,
            true,
            0,
            0,
            running,
            List.of(),
            List.of(),
            membership,
            WitnessStatus.READY,
            "",
            List.of(),
            List.of(),
            List.of());
    return CompletableFuture.completedFuture(Optional.of(view).filter(_ -> isRunning(url)));
  }

  private static List<Member> named(String... names) {
    return Stream.of(names)
        .map(it -> new Member(it, it.substring(0, 1), "http://" + it + ".example:7400"))
        .toList();
  }
}
