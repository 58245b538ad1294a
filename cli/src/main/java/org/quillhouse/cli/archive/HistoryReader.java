package org.quillhouse.cli.archive;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.history.History;

/// Brings a story's whole history into this process, which may have more memory than a node.
record HistoryReader(AdminClient admin, ClusterFile cluster) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /// All that was saved before the call. It is empty if there is no such story.
  History read(String story) {
    List<String> homes = homesInSync(story);
    for (String home : homes) {
      Optional<byte[]> saved = fetch(savedRead(home, story));
      if (saved.isPresent()) {
        return historyOf(List.of(entryIn(afterFormat(home, saved.get()))));
      }
    }
    // No node can load the story, so read the raw disks. Any two homes together have every saved
    // edit.
    List<BackupEntry> disks =
        homes.stream()
            .map(home -> admin.request(home + "/api/stories/" + story + "/edits"))
            .flatMap(request -> fetch(request).stream())
            .map(HistoryReader::entryIn)
            .toList();
    if (disks.size() < 2) {
      throw new SetupException("two homes of " + story + " do not answer for it; run it again");
    }
    return historyOf(disks);
  }

  /// The URLs of the homes that have caught up under the latest placement.
  private List<String> homesInSync(String story) {
    record Home(String url, NodeStatus.Shard shard) {}
    var asked =
        cluster.nodes().stream()
            .map(node ->
                admin
                    .view(node.url())
                    .thenApply(view ->
                        view.map(NodeStatus::shards)
                            .filter(all -> !all.isEmpty())
                            .map(all ->
                                new Home(node.url(), all.get(new Shards(all.size()).of(story))))))
            .toList();
    List<Home> all = asked.stream().flatMap(answer -> answer.join().stream()).toList();
    int latest = all.stream().mapToInt(it -> it.shard().number()).max().orElse(0);
    return all.stream()
        .filter(it -> it.shard().number() == latest && it.shard().vouches())
        .map(Home::url)
        .toList();
  }

  private HttpRequest.Builder savedRead(String url, String story) {
    String wanted = Json.MAPPER.writeValueAsString(List.of(new BackupRoutes.Wanted(story, null)));
    return admin.request(url + BackupRoutes.STORIES).POST(BodyPublishers.ofString(wanted));
  }

  private Optional<byte[]> fetch(HttpRequest.Builder request) {
    return admin.bytes(request.timeout(TIMEOUT).build()).join();
  }

  /// A saved read's answer begins with the number of its format.
  private static byte[] afterFormat(String url, byte[] answer) {
    int format = ByteBuffer.wrap(answer).getInt();
    if (format != Formats.BACKUP.newest()) {
      throw new SetupException(
          "%s sends stories in backup format %d: use the nodes' release".formatted(url, format));
    }
    return Arrays.copyOfRange(answer, Integer.BYTES, answer.length);
  }

  private static BackupEntry entryIn(byte[] bytes) {
    try {
      return BackupEntry.read(new DataInputStream(new ByteArrayInputStream(bytes)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static History historyOf(List<BackupEntry> entries) {
    var history = new History();
    for (BackupEntry entry : entries) {
      entry.batches().forEach(it -> Batch.decode(it, Integer.MAX_VALUE).forEach(history::apply));
    }
    return history;
  }
}
