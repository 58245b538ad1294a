package org.quillhouse.trials.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.fixture.SlowLinkProxy;
import org.quillhouse.trials.bench.harness.AnswerCheck;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.HardwareBaseline;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.HotStoryWriter;
import org.quillhouse.trials.bench.load.LoadShape;
import org.quillhouse.trials.bench.load.RealBenchLaptop;
import org.quillhouse.trials.bench.load.RunLatencies;
import org.quillhouse.trials.bench.load.RunRecording;
import org.quillhouse.trials.bench.load.SeenTimes;
import org.quillhouse.trials.bench.load.Typist;
import org.quillhouse.trials.bench.text.BigStory;
import picocli.CommandLine.Command;

/// `quillhouse bench train`: one reporter on a [SlowLinkProxy]. The payload of a keystroke is all
/// that the laptop and its nodes sent each other, heartbeats and reconnecting included, divided by
/// the keys typed.
@Command(
    name = "train",
    description = "300 ms round trip, 1 Mbit/s, 2%% loss, dropping every minute (types for 120 s).")
public final class SlowLinkBench extends ClusterBenchmark {
  private static final int MINUTES = 2;

  /// A download that starts again after a break at half way comes to 1.5.
  private static final double RESUMED_RATIO = 1.1;

  public SlowLinkBench() {
    options.tls = false;
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    if (testbed.cluster().ca() != null || testbed.barrier().parts() > 1) {
      throw new BenchFailure("it counts bytes on one line, so it needs no TLS and one part");
    }
    testbed.beginRun();
    var benchLaptop = new RealBenchLaptop(0, false);
    try (var proxy = new SlowLinkProxy(testbed.cluster().urls(), testbed.random("line"))) {
      String token = testbed.optionsFor(benchLaptop.user(), 0).token();
      var viaProxy = LaptopOptions.of(token, List.of(proxy.url())).onlyThose();
      download(testbed, proxy, viaProxy, measurements);
      type(testbed, proxy, viaProxy, benchLaptop, measurements);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void download(
      Testbed testbed, SlowLinkProxy proxy, LaptopOptions viaProxy, Measurements measurements) {
    testbed.say("typing the big story");
    new HotStoryWriter(testbed, testbed.story("big"), options.scaled(BigStory.CHARACTERS))
        .typeTheRest();
    long whole = 0;
    for (boolean broken : List.of(false, true)) {
      testbed.say(broken ? "downloading it with a break half way" : "downloading it");
      long before = proxy.payloadDown();
      long beganNanos = System.nanoTime();
      Laptop laptop = testbed.start(testbed.newFolder(), viaProxy, new LaptopListener() {}).join();
      var opening = laptop.open(testbed.story("big")).orTimeout(5, TimeUnit.MINUTES);
      if (broken) {
        long half = before + whole / 2;
        BoundedWaits.until(
            () -> proxy.payloadDown() >= half, 300, "half of the story has not come");
        proxy.drop();
      }
      Story story = opening.join();
      double seconds = (System.nanoTime() - beganNanos) / 1e9;
      long bytes = proxy.payloadDown() - before;
      var answerCheck = new AnswerCheck(testbed);
      answerCheck.expectEqual(story);
      answerCheck.checkAll();
      laptop.stop().join();
      measurements.add(
          (broken ? "a broken" : "an unbroken") + " download of the big story", "s", seconds);
      if (broken) {
        measurements.atMost(
            "its bytes, against the unbroken one's",
            "times",
            (double) bytes / whole,
            RESUMED_RATIO);
      } else {
        whole = bytes;
        measurements.add("its payload", "MB", bytes / 1e6);
      }
    }
  }

  private static void type(
      Testbed testbed,
      SlowLinkProxy proxy,
      LaptopOptions viaProxy,
      RealBenchLaptop benchLaptop,
      Measurements measurements) {
    testbed.say("typing for " + MINUTES + " minutes");
    benchLaptop.attach(testbed.start(testbed.newFolder(), viaProxy, benchLaptop).join());
    benchLaptop.recordIn(new SeenTimes());
    benchLaptop.ask(() -> benchLaptop.moveTo(testbed.story("dispatch"))).join().join();
    var typist =
        new Typist(benchLaptop, testbed.random("typist"), LoadShape.HOT_KEYS_A_SECOND, false, null);
    long up = proxy.payloadUp();
    long down = proxy.payloadDown();
    long fromNanos = System.nanoTime();
    long toNanos = fromNanos + TimeUnit.MINUTES.toNanos(MINUTES);
    benchLaptop.laptop().thread().execute(() -> typist.work(fromNanos, toNanos));
    for (int minute = 0; minute < MINUTES; minute++) {
      BoundedWaits.sleepUntil(fromNanos + TimeUnit.SECONDS.toNanos(60L * minute + 30));
      proxy.drop();
    }
    BoundedWaits.sleepUntil(toNanos);
    BoundedWaits.until(
        () -> benchLaptop.ask(() -> typist.isDone() && benchLaptop.isAllSaved()).join(),
        60,
        "keys are unsaved");
    up = proxy.payloadUp() - up;
    down = proxy.payloadDown() - down;
    RunRecording recording =
        benchLaptop
            .ask(() -> benchLaptop.export(nanos -> (nanos - fromNanos) / 1000, List.of()))
            .join();
    var latencies =
        new RunLatencies(
            List.of(recording), 0, 60 * MINUTES, HardwareBaseline.of(List.of()), List.of());
    LatencyHistogram saved = latencies.of(_ -> true).saved();
    var answerCheck = new AnswerCheck(testbed);
    answerCheck.expectSaved(benchLaptop.story().id(), benchLaptop.user(), (int) saved.count());
    answerCheck.expectEqual(benchLaptop.story());
    answerCheck.checkAll();
    benchLaptop.laptop().stop().join();
    measurements.atMost(
        "payload a keystroke, both ways", "bytes", (double) (up + down) / saved.count(), 40.0);
    measurements.add("of which towards the node", "bytes", (double) up / saved.count());
    measurements.add("saved p50", "ms", saved.median());
    measurements.add("saved p99", "ms", saved.p99());
    measurements.add("saved worst", "ms", saved.worst());
    measurements.atMost(
        "connections made anew, for 2 drops", "", recording.moves().size(), (double) MINUTES);
  }
}
