package org.quillhouse.sync.laptop.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/// The cases that both laptops replay. `-Drecord` writes them again, and `failover-cases.test.ts`
/// then demands the same of the browser.
class FailoverCasesTest {
  private static final Path FOLDER =
      Path.of(System.getProperty("quillhouse.root"), "sync/src/test/resources/golden");
  private static final int RECORDED_SCRIPTS = 200;
  private static final int SEEDS = Integer.getInteger("seeds", 3_000);

  @Test
  void aLaptopDoesWhatEachWrittenCaseRecords() throws IOException {
    var lines = new ArrayList<String>();
    for (String line : Files.readAllLines(FOLDER.resolve("failover-cases.txt"))) {
      if (!line.startsWith("  ")) {
        lines.add(line);
      }
      if (line.startsWith("start")) {
        new FailoverScene(line).lines.forEach(event -> lines.add("  " + event));
      }
    }

    check("failover-cases.txt", lines);
  }

  @Test
  void aLaptopDoesWhatEachRandomCasesChecksumRecords() throws IOException {
    check(
        "failover-random-cases.txt",
        IntStream.rangeClosed(1, RECORDED_SCRIPTS)
            .mapToObj(FailoverCasesTest::randomScript)
            .map(script -> checksumOf(script) + " " + script)
            .toList());
  }

  @Test
  void fiveSecondsAfterAnyFaultsHealAStoryIsLiveAndSaved() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      // An overloaded node is rightly given longer.
      String script = randomScript(seed).replaceAll("busy \\d+", "type") + "; up all; pass 5000";
      var scene = new FailoverScene(script);

      assertThat(scene.isSettled()).as("%s%n%s", script, String.join("\n", scene.lines)).isTrue();
    }
  }

  private static void check(String file, List<String> lines) throws IOException {
    if (Boolean.getBoolean("record")) {
      Files.write(FOLDER.resolve(file), lines);
    }
    assertThat(lines).containsExactlyElementsOf(Files.readAllLines(FOLDER.resolve(file)));
  }

  private static long checksumOf(String script) {
    var sum = new CRC32();
    sum.update(String.join("\n", new FailoverScene(script).lines).getBytes(UTF_8));
    return sum.getValue();
  }

  private static String randomScript(int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    boolean isDirect = random.nextInt(3) > 0;
    return IntStream.range(0, 12)
        .mapToObj(_ ->
            "pass "
                + (1 + random.nextInt(1 << random.nextInt(5, 14)))
                + "; "
                + randomCommand(random, isDirect))
        .collect(
            joining(
                "; ", "start " + (isDirect ? "a1 " : "balancer ") + seed + "; ", "; pass 3000"));
  }

  private static String randomCommand(Random random, boolean isDirect) {
    String nodes = pick(random, "a", "a", "a1", "b", "b2", "c", "all");
    return pick(
        random,
        "type",
        "type",
        "type",
        "paste",
        "silent " + nodes,
        "silent " + nodes,
        "dead " + nodes,
        "stuck " + nodes,
        "up " + nodes,
        "suspect",
        pick(random, "reset", "restart"),
        "freeze " + pick(random, "30", "300", "4000"),
        "busy " + pick(random, "0", "1", "100"),
        isDirect ? "nearer " + pick(random, "a2", "b1", "b2") : "type");
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
