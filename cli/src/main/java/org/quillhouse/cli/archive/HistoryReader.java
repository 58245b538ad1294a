package org.quillhouse.cli.archive;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.quillhouse.cli.AdminClient;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.node.backup.Parcel;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.NodeView;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.Batch;
import org.quillhouse.text.History;

/// Brings a story's whole history into this process, which may have more memory than a node.
record HistoryReader(AdminClient admin, ClusterFile cluster) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /// All that was saved before the call. It is empty if there is no such story.
  History read(String story) {
    List<String> homes = homesInSync(Shards.of(story));
    for (String home : homes) {
      Optional<Parcel> saved = fetch(savedRead(home, story));
      if (saved.isPresent()) {
        return historyOf(List.of(saved.get()));
      }
    }
    // No node can load it. Whatever was saved is on one of any two of these disks.
    List<Parcel> disks =
        homes.stream()
            .map(home -> admin.request(home + "/api/stories/" + story + "/edits"))
            .flatMap(request -> fetch(request).stream())
            .toList();
    if (disks.size() < 2) {
      throw new SetupException("two homes of " + story + " do not answer for it; run it again");
    }
    return historyOf(disks);
  }

  /// The URLs of the homes that have caught up under the latest placement.
  private List<String> homesInSync(int shard) {
    record Home(String url, NodeView.Shard shard) {}
    var asked =
        cluster.nodes().stream()
            .map(node ->
                admin
                    .view(node.url())
                    .thenApply(
                        view -> view.map(it -> new Home(node.url(), it.shards().get(shard)))))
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

  private Optional<Parcel> fetch(HttpRequest.Builder request) {
    return admin
        .bytes(request.timeout(TIMEOUT).build())
        .join()
        .map(bytes -> {
          try {
            return Parcel.read(new DataInputStream(new ByteArrayInputStream(bytes)));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static History historyOf(List<Parcel> parcels) {
    var history = new History();
    for (Parcel parcel : parcels) {
      parcel.batches().forEach(it -> Batch.decode(it, Integer.MAX_VALUE).forEach(history::apply));
    }
    return history;
  }
}
