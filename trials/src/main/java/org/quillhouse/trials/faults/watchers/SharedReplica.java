package org.quillhouse.trials.faults.watchers;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.trials.bench.light.CopyDigest;
import org.quillhouse.trials.bench.light.StoredCopy;
import org.quillhouse.trials.faults.history.Sha256;

/// The one real replica of a story that a process's watchers share. It has every edit that any of
/// them was sent. A watcher has its text exactly if it was sent the same steps, with the same
/// checksum. For the watchers' thread.
final class SharedReplica {
  private final Path file;
  private final Replica replica;

  /// What the file has, from which watchers go on after a restart.
  private CopyDigest stored;

  private long storedSteps;
  private String sha256;

  SharedReplica(Path file) throws IOException {
    this.file = file;
    replica = Files.exists(file) ? Replica.load(List.of(Files.readAllBytes(file))) : new Replica();
    measure();
  }

  StoredCopy storedCopy() {
    return new StoredCopy(stored, List.of());
  }

  void add(Edit edit) {
    if (replica.history().count(edit.author()) < edit.end()) {
      replica.apply(edit);
    }
  }

  /// The hash of a watcher's text. For one that differs from this replica, it is no text's hash.
  String sha256Of(CopyDigest copy) throws IOException {
    if (storedSteps != replica.history().steps()) {
      Path next = file.resolveSibling(file.getFileName() + "~");
      Files.write(next, replica.snapshot(), CREATE, TRUNCATE_EXISTING, SYNC);
      Files.move(next, file, ATOMIC_MOVE);
      measure();
    }
    return copy.equals(stored) ? sha256 : Sha256.of("other edits: " + copy);
  }

  private void measure() {
    History history = replica.history();
    stored = CopyDigest.of(history, history.version());
    storedSteps = history.steps();
    sha256 = Sha256.of(replica.text());
  }
}
