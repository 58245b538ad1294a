package org.quillhouse.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.ReceiptKey;

final class KeyRingTest {
  private final Path file;
  private final ClusterSecret running;
  private final Tokens tokens;

  KeyRingTest(@TempDir Path dir) throws IOException {
    file = Files.writeString(dir.resolve("cluster.key"), ClusterSecret.generate().fileText());
    running = ClusterSecret.read(file);
    tokens = new Tokens(running, InstantSource.system());
  }

  @Test
  void aTokenAndAReceiptKeyLastUntilTheirKeyIsDroppedAndTheClusterStaysTheSame()
      throws IOException {
    List<Long> identity = List.of(running.issuer(), running.checksumKey());
    String old = tokenFor(UserRole.ADMIN);
    ReceiptKey oldReceipts = running.receiptKeys().getFirst();

    change(KeyRing::withNewKey);
    String beforeUse = tokenFor(UserRole.ADMIN);
    assertThat(running.receiptKeys()).hasSize(2).startsWith(oldReceipts);
    change(KeyRing::signingWithNewest);
    String fresh = tokenFor(UserRole.ADMIN);
    assertThat(List.of(old, beforeUse, fresh)).allMatch(it -> isGood(tokens, it));
    assertThat(running.receiptKeys()).hasSize(2).endsWith(oldReceipts);
    change(KeyRing::withOnlyNewest);

    assertThat(List.of(old, beforeUse, fresh))
        .filteredOn(it -> isGood(tokens, it))
        .containsExactly(fresh);
    assertThat(running.receiptKeys()).hasSize(1).doesNotContain(oldReceipts);
    assertThat(List.of(running.issuer(), running.checksumKey())).isEqualTo(identity);
  }

  @Test
  void aRestoredClusterThatKeepsCustomersTokensTakesNoOtherOfTheOldOnes() {
    ClusterSecret restored =
        ClusterSecret.generate().asRestored(List.of()).keepingCustomersOf(running.ring());
    var theirs = new Tokens(restored, InstantSource.system());

    assertThat(UserRole.values())
        .filteredOn(it -> isGood(theirs, tokenFor(it)))
        .containsExactly(UserRole.WIRE);
    assertThat(
            isGood(
                new Tokens(restored.with(restored.ring().withOnlyNewest()), InstantSource.system()),
                tokenFor(UserRole.WIRE)))
        .isFalse();
  }

  @Test
  void aFileThatIsEmptyOrAnotherClustersLeavesTheRingAsItWas() throws IOException {
    change(KeyRing::withNewKey);
    KeyRing ring = running.ring();
    for (String text :
        List.of(
            "",
            ClusterSecret.generate().fileText(),
            Files.readString(file).replace("signs", "accepts"))) {
      Files.writeString(file, text);

      assertThat(running.reread()).isPresent();
      assertThat(running.ring()).isSameAs(ring);
    }
  }

  @Test
  void anyRingIsReadBackAlsoWithCrLfAndADamagedFileIsReadOrRefusedByName() throws IOException {
    long seed = Long.getLong("seed", 1);
    var random = new Random(seed);
    List<UnaryOperator<ClusterSecret>> steps =
        List.of(
            it -> it.with(it.ring().withNewKey()),
            it -> it.with(it.ring().signingWithNewest()),
            it -> it.with(it.ring().withOnlyNewest()),
            it ->
                ClusterSecret.generate()
                    .asRestored(it.receiptKeys())
                    .keepingCustomersOf(it.ring()));
    ClusterSecret secret = running;
    for (int round = 0; round < 200; round++) {
      secret = steps.get(random.nextInt(steps.size())).apply(secret);
      Files.writeString(
          file, random.nextBoolean() ? secret.fileText() : secret.fileText().replace("\n", "\r\n"));
      assertThat(ClusterSecret.read(file).ring()).as("seed %d", seed).isEqualTo(secret.ring());
      assertThat(ClusterSecret.read(file).isRestored()).isEqualTo(secret.isRestored());

      byte[] damaged = Files.readAllBytes(file);
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      Files.write(file, Arrays.copyOf(damaged, damaged.length - random.nextInt(3) * 20));
      try {
        KeyRing read = ClusterSecret.read(file).ring();
        assertThat(read.keys()).contains(read.signing());
      } catch (SetupException e) {
        assertThat(e)
            .as("seed %d", seed)
            .hasMessageMatching(".*(cluster.key|the cluster's secret).*");
      }
    }
  }

  private void change(UnaryOperator<KeyRing> step) throws IOException {
    Files.writeString(file, running.with(step.apply(running.ring())).fileText());
    assertThat(running.reread()).isEmpty();
  }

  private String tokenFor(UserRole role) {
    return tokens.issue("ana", role, Duration.ofHours(1));
  }

  private static boolean isGood(Tokens checker, String token) {
    return checker.check(token) instanceof Authenticator.Pass;
  }
}
