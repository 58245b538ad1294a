package org.quillhouse.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Only a power cut would show a missing fsync, so this asks the JVM's flight recorder for them.
class FolderStorageTest {
  @TempDir Path dir;

  @Test
  void aNewFileAndItsNameHaveBeenFsyncedWhenASyncIsDone() throws IOException {
    Path folder = Files.createDirectory(dir.resolve("ana"));
    var done = new CompletableFuture<Boolean>();
    var storage =
        new FolderStorage(
            folder, Thread::startVirtualThread, Runnable::run, done::completeExceptionally);
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();

      storage.write("verdict", 0, new byte[] {1, 2, 3});
      storage.sync("verdict", () -> done.complete(recording.stop()));
      done.join();

      assertThat(fsyncedIn(recording)).containsExactly(folder.resolve("verdict"), folder, dir);
    }
  }

  private List<Path> fsyncedIn(Recording recording) throws IOException {
    Path file = dir.resolve("recording.jfr");
    recording.dump(file);
    return RecordingFile.readAllEvents(file).stream()
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
