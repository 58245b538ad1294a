package org.quillhouse.node.net.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Holds gossip to the bytes of node protocol 5, and `orders.json` to those of data folder 4. Once
/// they are released, a change that fails here needs a new number: see `docs/maintain/formats.md`.
final class GossipTest {
  /// The sender n1 has one entry: the key "k", with the time 300 and the value "v".
  private static final String PAYLOAD = "026e31" + "01" + "016b" + "ac02" + "0176";

  private final List<String> payloads = new ArrayList<>();

  @Test
  void whatIsOnDiskIsReadAndSentByteForByte(@TempDir Path data) throws IOException {
    Files.writeString(
        data.resolve("orders.json"),
        """
        {"orders": {"k": {"epochSeconds": 300, "value": "v"}}}
        """);

    new GossipMap("n1", data, () -> {}, this::note).load();

    assertThat(payloads).containsExactly(PAYLOAD);
  }

  @Test
  void itIsWrittenWithAChecksumAndReadBack(@TempDir Path data) throws IOException {
    GossipMap.write(data, Map.of("k", new GossipMap.Entry(300, "v")));

    new GossipMap("n1", data, () -> {}, this::note).load();

    assertThat(Files.readString(data.resolve("orders.json")))
        .isEqualToIgnoringWhitespace(
            """
            {"orders": {"k": {"epochSeconds": 300, "value": "v"}}, "crc32c": "fa3d6ef2"}
            """);
    assertThat(payloads).containsExactly(PAYLOAD);
  }

  @Test
  void anOrderThatHasChangedOnDiskIsNeitherObeyedNorPassedOn(@TempDir Path data)
      throws IOException {
    GossipMap.write(data, Map.of("k", new GossipMap.Entry(300, "v")));
    damage(data.resolve("orders.json"));
    damage(data.resolve("orders-copy.json"));

    var orders = new GossipMap("n1", data, () -> {}, this::note);
    orders.load();

    assertThat(orders.get("k")).isNull();
    assertThat(payloads).isEmpty();
    assertThat(orders.hasLostItsFiles()).isTrue();
  }

  @Test
  void oneDamagedOrMissingFileLosesNoOrderAndIsMended(@TempDir Path data) throws IOException {
    GossipMap.write(data, Map.of("k", new GossipMap.Entry(300, "v")));

    damage(data.resolve("orders.json"));
    new GossipMap("n1", data, () -> {}, this::note).load();
    Files.deleteIfExists(data.resolve("orders-copy.json"));
    new GossipMap("n1", data, () -> {}, this::note).load();
    Files.delete(data.resolve("orders.json"));
    new GossipMap("n1", data, () -> {}, this::note).load();

    assertThat(payloads).containsExactly(PAYLOAD, PAYLOAD, PAYLOAD);
  }

  @Test
  void itIsHeardOnlyFromANodeThatSharesAProtocol() {
    var gossip = new Gossip();
    gossip.setReader(it -> payloads.add(HexFormat.of().formatHex(it)));

    gossip.hear(HexFormat.of().parseHex("00" + "0809" + "ff"));
    gossip.hear(HexFormat.of().parseHex("00" + "0404" + "0a" + PAYLOAD));
    gossip.hear(HexFormat.of().parseHex("00" + "0505" + "0a" + PAYLOAD));

    assertThat(payloads).containsExactly(PAYLOAD);
  }

  private static void damage(Path file) throws IOException {
    Files.writeString(file, Files.readString(file).replace("300", "700"));
  }

  private void note(byte[] payload) {
    payloads.add(HexFormat.of().formatHex(payload));
  }
}
