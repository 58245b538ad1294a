package org.quillhouse.node.disk;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FolderCopyDetectorTest {
  private final Path folder;
  private final Path backup;
  private final Path log;
  private final FolderCopyDetector copyDetector;

  FolderCopyDetectorTest(@TempDir Path dir) throws IOException {
    folder = Files.createDirectory(dir.resolve("folder"));
    backup = Files.createDirectory(dir.resolve("backup"));
    log = Files.writeString(folder.resolve("1.log"), "guilty");
    copyDetector = sealOf(folder);
    copyDetector.renew();
  }

  @Test
  void theOwnersWritesAndAMoveLeaveItIntact() throws IOException {
    Files.writeString(log, ", or not", APPEND);
    Files.writeString(folder.resolve("2.log"), "appeal");
    assertThat(copyDetector.isIntact()).isTrue();

    assertThat(sealOf(Files.move(folder, backup.resolve("moved"))).isIntact()).isTrue();
  }

  @Test
  void aCopyThatKeepsEveryAttributeIsNotIntact() throws IOException {
    copyFiles(folder, backup);

    assertThat(sealOf(backup).isIntact()).isFalse();
  }

  @Test
  void aFolderWithTheSealOfAnEarlierStartIsNotIntact() throws IOException {
    String earlier = Files.readString(folder.resolve("seal"));
    copyDetector.renew();

    Files.writeString(folder.resolve("seal"), earlier);

    assertThat(copyDetector.isIntact()).isFalse();
  }

  /// As `rsync -a --inplace` does, from a backup that was taken while the node ran.
  @Test
  void aFolderInWhichOnlyALogWasRestoredIsNotIntact() throws IOException, InterruptedException {
    Files.writeString(log, ", or not", APPEND);
    // The kernel's clock for files moves only every few milliseconds.
    Thread.sleep(20);

    Files.writeString(log, "guilty");
    Files.setLastModifiedTime(log, FileTime.from(Instant.now().minusSeconds(1)));

    assertThat(copyDetector.isIntact()).isFalse();
    copyDetector.renew();
    assertThat(copyDetector.isIntact()).isTrue();
  }

  @Test
  void aSealThatIsRemovedOrDeletedStaysBrokenUntilItIsRenewed() throws IOException {
    copyDetector.remove();
    assertThat(copyDetector.isIntact()).isFalse();
    copyDetector.renew();
    assertThat(copyDetector.isIntact()).isTrue();
    Files.delete(folder.resolve("seal"));
    assertThat(copyDetector.isIntact()).isFalse();
  }

  @Test
  void aCrashWhileItIsBeingRenewedDoesNotBreakIt() throws IOException {
    Files.createFile(folder.resolve("seal-anchor-that-no-seal-names-yet"));

    assertThat(copyDetector.isIntact()).isTrue();
    copyDetector.renew();
    assertThat(filesIn(folder)).hasSize(3);
  }

  /// As when the process has too many open files, which a test cannot stage.
  @Test
  void aSealThatCannotBeOpenedIsNoSignOfACopy() throws IOException {
    Path seal = folder.resolve("seal");
    Files.delete(seal);
    Files.createSymbolicLink(seal, seal);

    assertThatThrownBy(copyDetector::isIntact).isInstanceOf(IOException.class);
  }

  private static FolderCopyDetector sealOf(Path folder) {
    return new FolderCopyDetector(folder, "[0-9]+\\.log");
  }

  private static void copyFiles(Path from, Path to) throws IOException {
    for (Path file : filesIn(from)) {
      Files.copy(file, to.resolve(from.relativize(file)), COPY_ATTRIBUTES, REPLACE_EXISTING);
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.toList();
    }
  }
}
