package org.quillhouse.trials.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.harness.AnswerCheck;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchOptions;
import org.quillhouse.trials.bench.harness.BenchReport;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.HardwareBaseline;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.ResourceUsage;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.light.CopyDigest;
import org.quillhouse.trials.bench.load.RivalSeating;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.load.RunRecording;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.cluster.PortBlock;
import tools.jackson.databind.json.JsonMapper;

/// That the benchmarks measure what they say, and can fail. No time is asserted.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class BenchmarksTest {
  private final LocalCluster cluster = LocalCluster.brief(3).start();

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void twoPartsOfASmallDeskGiveOneReport(@TempDir Path scratch) {
    try (var ports = PortBlock.claim()) {
      String line =
          "bench desk --scale 0.01 --runs 1 --seconds 3 --warm-up 1 --path-seconds 1 --json"
              + " --dir %s --scratch %s --meet 127.0.0.1:%d --part "
                  .formatted(cluster.dir(), scratch, ports.first());

      List<String> printed =
          BoundedWaits.inParallel(
              List.of("1/2", "2/2"), 2, part -> Launcher.run((line + part).split(" ")).orThrow());

      BenchReport report = JsonMapper.shared().readValue(printed.getFirst(), BenchReport.class);
      assertThat(printed.getLast()).isEmpty();
      assertThat(report.setup().paths()).isNotNull();
      assertThat(report.fullSize()).isFalse();
      assertThat(report.figures())
          .anyMatch(row -> row.name().equals("hot story: seen p99") && row.median() > 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--processes 2", "--relay latency"})
  @EnabledOnOs(OS.LINUX)
  void lightLaptopsRunADeskOnNodesOrOnTheRelay(String variant) {
    // The relay writes past the page cache, which a temporary folder in memory may not allow.
    String line =
        "bench desk --laptops light --nodes 3 --scale 0.02 --runs 1 --seconds 3 --warm-up 1 --json --scratch %s %s"
            .formatted(Path.of("target"), variant);

    BenchReport report =
        JsonMapper.shared().readValue(Launcher.run(line.split(" ")).orThrow(), BenchReport.class);

    assertThat(report.setup().tls()).isTrue();
    assertThat(report.figures())
        .anyMatch(row -> row.name().equals("hot story: seen p99") && row.median() > 0);
  }

  @Test
  void anElectionOfTwoSmallDesksRunsOnTheNodesOfANamedCheckout() {
    String line =
        "bench election --case desks --desks 2 --nodes 3 --cores-per-node 0 --processes 1 --scale 0.01"
            + " --runs 1 --seconds 2 --warm-up 1 --json --nodes-from "
            + Launcher.root();

    BenchReport report =
        JsonMapper.shared().readValue(Launcher.run(line.split(" ")).orThrow(), BenchReport.class);

    assertThat(report.figures())
        .anyMatch(row -> row.name().equals("desks: hot, seen p99") && row.median() > 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"light", "real"})
  void withCaretsEveryPageEndsUpShowingTheOthersLastCarets(String laptops, @TempDir Path scratch) {
    String line =
        "bench election --case desks --desks 1 --carets --processes 2 --path-seconds 0 --scale 0.01"
            + " --runs 1 --seconds 2 --warm-up 1 --json --laptops %s --dir %s --scratch %s"
                .formatted(laptops, cluster.dir(), scratch);

    BenchReport report =
        JsonMapper.shared().readValue(Launcher.run(line.split(" ")).orThrow(), BenchReport.class);

    assertThat(report.figures())
        .anyMatch(row -> row.name().equals("desks: pages with wrong carets") && row.median() == 0);
  }

  @Test
  void theSearchFindsTheMostThatIsHeldFromAboveOrBelow() {
    for (int from : List.of(250, 9_000)) {
      CapacitySearch.Result result = searchWithLateness(from, 1);

      assertThat(result.best().laptops()).isEqualTo(2_000);
      assertThat(result.isVoid()).isFalse();
    }
  }

  @Test
  void aSearchIsVoidIfTheGeneratorWasLate() {
    assertThat(searchWithLateness(250, 6).isVoid()).isTrue();
  }

  private static CapacitySearch.Result searchWithLateness(int from, double lateMillis) {
    return new CapacitySearch(250, 20_000, 5)
        .run(
            from,
            100,
            laptops -> new CapacitySearch.Attempt(laptops, 0, laptops / 20.0, lateMillis, 1, true));
  }

  @Test
  void theAnswerCheckCatchesAMissingKeyAndAWrongOne(@TempDir Path scratch) throws IOException {
    var options = new BenchOptions();
    options.dir = cluster.dir();
    options.scratch = scratch;
    try (var barrier = new Barrier("1/1", null);
        var testbed = new Testbed(options, barrier, 0, null)) {
      Story story = testbed.start("ana", 0, new LaptopListener() {}).join().open("budget").join();
      story.type("Hello");
      BoundedWaits.until(() -> story.unsaved() == 0, 60, "it is not saved");
      var answerCheck = new AnswerCheck(testbed);

      answerCheck.expectSaved("budget", "ana", 6);

      assertThatThrownBy(answerCheck::checkAll)
          .hasMessageContaining("saved 6 steps of budget, which has 5");

      var lightCheck = new AnswerCheck(testbed);
      lightCheck.expectDigest("budget", new CopyDigest(story.version(), 0));
      assertThatThrownBy(lightCheck::checkAll).hasMessageContaining("has other keys of budget");
    }
  }

  @Test
  void aKeyIsTimedFromWhenItWasDueToTheLastWatcherInAnyPart() {
    var ana = new RunRecording.Writer("hot", "ana");
    var typed =
        new RunRecording.Typed(
            ana, true, at(1_000), at(1_400), at(1_500), new int[] {0}, new long[0]);
    var near =
        new RunRecording(
            List.of(typed),
            List.of(new RunRecording.Seen(ana, at(1_600), new int[] {0})),
            List.of(),
            0,
            0,
            0,
            0);
    var far =
        new RunRecording(
            List.of(),
            List.of(new RunRecording.Seen(ana, at(1_900), new int[] {1})),
            List.of(),
            0,
            0,
            0,
            0);

    var latencies =
        new RunLatencies(List.of(near, far), 0, 1, HardwareBaseline.of(List.of()), List.of())
            .of(_ -> true);

    assertThat(
            List.of(latencies.late().worst(), latencies.saved().worst(), latencies.seen().worst()))
        .containsExactly(0.4, 0.5, 0.9);
  }

  @Test
  void aNodeThatMissedTheFirstReadingIsNotChargedForItsWholeLife() {
    var first = cluster.nodes().getFirst();
    var late = cluster.nodes().getLast();
    long tenSeconds = 10_000_000_000L;
    var before = new ResourceUsage(List.of(new ResourceUsage.OfNode(first, 0, 30, 200, 1_000)));
    var after =
        new ResourceUsage(
            List.of(
                new ResourceUsage.OfNode(first, tenSeconds, 35, 200, 4_000),
                new ResourceUsage.OfNode(late, tenSeconds, 38, 200, 9_000)));

    assertThat(after.since(before))
        .containsExactly(new ResourceUsage.Load(first.name(), 0.5, 200, 300));
  }

  @Test
  void theRivalsLoadGivesALaptopTheSameDeliveriesAtAnySize() {
    for (int times : List.of(1, 4, 40)) {
      List<Integer> audiences = RivalSeating.audiences(1_250 * times);

      assertThat(audiences.stream().mapToInt(size -> size).sum()).isEqualTo(1_250 * times);
      // What `npm run desk 1250` prints as deliveriesPerS.
      assertThat(audiences.stream().mapToInt(size -> 3 * size * (size - 1)).sum())
          .isEqualTo(18_108 * times);
    }
  }

  @Test
  void eachRunIsHeldToItsOwnTarget() {
    var quiet = new Measurements.Figure("seen p99", "ms", 21, false, 20.0);
    var noisy = new Measurements.Figure("seen p99", "ms", 30, false, 33.0);

    assertThat(BenchReport.Row.of(List.of(quiet, noisy, noisy)).verdict())
        .isEqualTo("MISSED in the worst run");
  }

  private static long[] at(long micros) {
    return new long[] {micros};
  }
}
