package org.quillhouse.node.net.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PortSizesTest {
  /// Each laptop has a standby too.
  private static final int CONNECTIONS_OF_TEN_DESKS = 2 * 42_000;

  @Test
  void sixNodesWithTheUsualLimitOnFilesAdmitTenDesks() {
    assertThat(6 * PortLimits.forFiles(20_000).laptops()).isGreaterThan(CONNECTIONS_OF_TEN_DESKS);
  }

  @Test
  void threeNodesAsTheyAreDeployedAdmitTenDesksWhileOneIsDown() {
    assertThat(2 * PortLimits.forFiles(65_536).laptops()).isGreaterThan(CONNECTIONS_OF_TEN_DESKS);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_048, 4_096, 20_000, 65_536, 1 << 20, Long.MAX_VALUE})
  void clientsNeverGetTheFilesThatTheDiskNeeds(long files) {
    assertThat((long) PortLimits.forFiles(files).connections()).isLessThanOrEqualTo(files - 1_024);
  }
}
