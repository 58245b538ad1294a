package org.quillhouse.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.api.MembershipStatus;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.WitnessStatus;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;

/// A home is in sync when a command chooses it, and has lost the story when its disk is read: it
/// was wiped, gave its shard away, or moved a damaged copy aside. No home can load the story.
class EmptiedHomeTest {
  private static final String STORY = "verdict";
  private static final Author ANA = new Author("ana", 1);

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aBackupDoesNotTakeItsDiskAsProofThatWordsWereUnsaved(@TempDir Path dir) throws IOException {
    try (var admin = adminIn(dir)) {
      assertThat(new HistoryReader(admin).savedOnDisks(STORY).map(EmptiedHomeTest::textOf))
          .isEmpty();
    }
  }

  @Test
  void anArchivingReadsTheOtherTwoDisks(@TempDir Path dir) throws IOException {
    try (var admin = adminIn(dir)) {
      assertThat(textOf(new HistoryReader(admin).read(STORY))).isEqualTo("Not guilty");
    }
  }

  @Test
  void bothPassOverADiskThatItsNodeCallsDamaged(@TempDir Path dir) throws IOException {
    var damaged = new BackupEntry(STORY, List.of(typed("Now"))).markedDamaged();
    var homes = List.of(home(false, damaged.batches()), home(false, "Not"), home(false, "Not"));
    try (var admin = adminIn(dir, homes)) {
      var reader = new HistoryReader(admin);
      assertThat(textOf(reader.read(STORY))).isEqualTo("Not");
      assertThat(reader.savedOnDisks(STORY).map(EmptiedHomeTest::textOf)).contains("Not");
    }
  }

  /// The second word was saved by the first and the third home.
  private AdminClient adminIn(Path dir) throws IOException {
    return adminIn(
        dir, List.of(home(true, "Not guilty"), home(false, "Not"), home(false, "Not guilty")));
  }

  private static AdminClient adminIn(Path dir, List<ClusterFile.Entry> homes) throws IOException {
    Files.writeString(dir.resolve("cluster.key"), "0".repeat(64));
    var folder = new ClusterFolder(dir);
    folder.write(new ClusterFile(homes, null));
    return new AdminClient(folder);
  }

  private ClusterFile.Entry home(boolean losesIt, String text) throws IOException {
    return home(losesIt, List.of(typed(text)));
  }

  private ClusterFile.Entry home(boolean losesIt, List<byte[]> batches) throws IOException {
    var isEmptied = new AtomicBoolean();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/api/status", call -> answer(call, status(!isEmptied.get())));
    server.createContext(
        "/api/stories/" + STORY + "/edits",
        call -> {
          isEmptied.set(losesIt);
          boolean hasPage = !losesIt && call.getRequestURI().getQuery().startsWith("from=0&");
          var page = new BackupEntry(STORY, hasPage ? batches : List.of());
          answer(call, BackupEntry.join(new byte[0], List.of(page), BackupEntry.UNDATED));
        });
    server.start();
    servers.add(server);
    return new ClusterFile.Entry(
        "n" + servers.size(), "r", "http://127.0.0.1:" + server.getAddress().getPort(), "", "");
  }

  private static byte[] status(boolean isInSync) {
    List<NodeStatus.Shard> shards =
        IntStream.range(0, Shards.DEFAULT.count())
            .mapToObj(
                i -> new NodeStatus.Shard(i, 1, List.of(), isInSync, false, isInSync, false, true))
            .toList();
    var membership = new MembershipStatus(true, List.of(), true, "");
    return Json.MAPPER.writeValueAsBytes(
        new NodeStatus(
            "n",
            "",
            new FormatRange(1, 1),
            true,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            membership,
            WitnessStatus.READY,
            "",
            List.of(),
            shards,
            List.of()));
  }

  private static void answer(HttpExchange call, byte[] body) throws IOException {
    try (call) {
      call.sendResponseHeaders(200, body.length);
      call.getResponseBody().write(body);
    }
  }

  private static byte[] typed(String text) {
    var story = new Replica();
    for (int at = 0; at < text.length(); at++) {
      story.insert(ANA, at, text.substring(at, at + 1), 0);
    }
    return Batch.pack(story.history().lacking(new History().version(), Integer.MAX_VALUE));
  }

  private static String textOf(History history) {
    var story = new Replica();
    history.lacking(story.history().version(), Integer.MAX_VALUE).forEach(story::apply);
    return story.text();
  }
}
