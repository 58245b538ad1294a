package org.quillhouse.cli.backup;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.node.env.ReceiptKey;

/// The keys with which a restored cluster checks laptops' receipts, one on each line. They are not
/// in the backup, since its thief could then write in anybody's name.
final class ReceiptKeysFile {
  private ReceiptKeysFile() {}

  /// What a follower has kept from before a rebuild shares the keys of the folder that it is in.
  static Path beside(Path backup) {
    Path whole = backup.toAbsolutePath().normalize();
    return Path.of((FollowedFolder.isKeptCopy(whole) ? whole.getParent() : whole) + ".keys");
  }

  static void write(Path file, List<ReceiptKey> keys) throws IOException {
    DurableFiles.writeSecret(file, keys.stream().map(it -> it.spelled() + "\n").collect(joining()));
  }

  static List<ReceiptKey> read(Path file) {
    try {
      return Files.readString(file).strip().lines().map(ReceiptKey::parse).toList();
    } catch (IOException | IllegalArgumentException e) {
      throw new SetupException("cannot read the receipt keys in " + file, e);
    }
  }
}
