package org.quillhouse.node.net.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.token.Revocations;

final class RevocationsTest {
  @Test
  void oneFromAnEarlierReleaseVoidsTokensAndEndsNoPushes(@TempDir Path dir) {
    var orders = new GossipMap("n1", dir, () -> {}, _ -> {}, Runnable::run);
    var revocations = new Revocations(orders);
    orders.add(Map.of("revoked/herald", new GossipMap.Entry(7, "")));

    assertThat(revocations.voids("herald", 7)).isTrue();
    assertThat(revocations.endOfPushesTo("herald")).isZero();

    orders.add(Revocations.order("herald", 9));

    assertThat(revocations.endOfPushesTo("herald")).isEqualTo(9);
  }
}
