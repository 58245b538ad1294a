package org.quillhouse.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A folder whose file system has nothing under `/sys`.
final class MountIdentityTest {
  @TempDir Path dir;

  @Test
  void aMountThatCannotBeSeenIsNeverTakenForTheLastOne() throws IOException {
    assumeTrue(Set.of("ext4", "xfs", "overlay").contains(Files.getFileStore(dir).type()));
    Path sys = dir.resolve("no-sys");

    assertThat(MountIdentity.of(dir, sys, _ -> Optional.empty())).isEmpty();
    assertThat(MountIdentity.of(dir, sys, _ -> Optional.of("id 1")))
        .isPresent()
        .isEqualTo(MountIdentity.of(dir, sys, _ -> Optional.of("id 1")))
        .isNotEqualTo(MountIdentity.of(dir, sys, _ -> Optional.of("id 2")));
  }

  @Test
  void theKernelsIdIsTheSameWithinAMountAndDiffersBetweenTwo() throws IOException {
    assumeTrue(UniqueMountId.of(dir).isPresent(), "Linux 6.8 or later");

    assertThat(UniqueMountId.of(dir))
        .isEqualTo(UniqueMountId.of(Files.createDirectory(dir.resolve("store"))))
        .isNotEqualTo(UniqueMountId.of(Path.of("/proc")));
  }
}
