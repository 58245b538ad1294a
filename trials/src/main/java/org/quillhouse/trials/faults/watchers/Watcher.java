package org.quillhouse.trials.faults.watchers;

import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.quillhouse.trials.bench.light.LightLaptop;
import org.quillhouse.trials.bench.light.LightStory;

/// One light laptop with its one story open. For the watchers' thread.
final class Watcher {
  private final SharedReplica replica;
  private final CompletableFuture<LightStory> opened;
  private final LightStory story;
  private long changedMillis = System.currentTimeMillis();

  Watcher(LightLaptop laptop, String id, SharedReplica replica) {
    this.replica = replica;
    opened = laptop.open(id, replica.storedCopy(), _ -> (_, _, _, _) -> {});
    story = laptop.stories().stream().filter(it -> it.id().equals(id)).findAny().orElseThrow();
    story.listen(edit -> {
      replica.add(edit);
      changedMillis = System.currentTimeMillis();
    });
  }

  CompletableFuture<?> opened() {
    return opened;
  }

  String sha256() throws IOException {
    return replica.sha256Of(story.digest());
  }

  Instant unchangedSince() {
    return Instant.ofEpochMilli(changedMillis);
  }
}
