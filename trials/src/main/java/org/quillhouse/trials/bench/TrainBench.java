package org.quillhouse.trials.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.text.BigStory;
import picocli.CommandLine.Command;

/// `quillhouse bench train`: one reporter on a [ThinLine]. The payload of a keystroke is all that
/// the laptop and its node said to each other, heartbeats and reconnecting included, over the keys
/// typed.
@Command(
    name = "train",
    description = "300 ms round trip, 1 Mbit/s, 2%% loss, dropping every minute (types for 120 s).")
public final class TrainBench extends ClusterBenchmark {
  private static final int MINUTES = 2;

  /// A download that starts again after a break at half way comes to 1.5.
  private static final double RESUMED_RATIO = 1.1;

  @Override
  void run(Rig rig, Figures figures) {
    if (rig.cluster().ca() != null || rig.meeting().parts() > 1) {
      throw new BenchFailure("it counts bytes on one line, so it needs no TLS and one part");
    }
    rig.beginRun();
    var seat = new Seat(0, false);
    try (var line = new ThinLine(rig.cluster().urls().getFirst(), rig.random("line"))) {
      String token = rig.optionsFor(seat.user(), 0).token();
      var onTheTrain = LaptopOptions.of(token, List.of(line.url())).onlyThose();
      download(rig, line, onTheTrain, figures);
      type(rig, line, onTheTrain, seat, figures);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void download(Rig rig, ThinLine line, LaptopOptions onTheTrain, Figures figures) {
    rig.say("typing the big story");
    new HotStory(rig, rig.story("big"), options.scaled(BigStory.CHARACTERS)).typeTheRest();
    long whole = 0;
    for (boolean broken : List.of(false, true)) {
      rig.say(broken ? "downloading it with a break half way" : "downloading it");
      long before = line.payloadDown();
      long beganNanos = System.nanoTime();
      Laptop laptop = rig.start(rig.newFolder(), onTheTrain, new LaptopListener() {}).join();
      var opening = laptop.open(rig.story("big")).orTimeout(5, TimeUnit.MINUTES);
      if (broken) {
        long half = before + whole / 2;
        Waits.until(() -> line.payloadDown() >= half, 300, "half of the story has not come");
        line.drop();
      }
      Story story = opening.join();
      double seconds = (System.nanoTime() - beganNanos) / 1e9;
      long bytes = line.payloadDown() - before;
      var audit = new Audit(rig);
      audit.expectEqual(story);
      audit.checkAll();
      laptop.stop().join();
      figures.add(
          (broken ? "a broken" : "an unbroken") + " download of the big story", "s", seconds);
      if (broken) {
        figures.atMost(
            "its bytes, against the unbroken one's",
            "times",
            (double) bytes / whole,
            RESUMED_RATIO);
      } else {
        whole = bytes;
        figures.add("its payload", "MB", bytes / 1e6);
      }
    }
  }

  private static void type(
      Rig rig, ThinLine line, LaptopOptions onTheTrain, Seat seat, Figures figures) {
    rig.say("typing for " + MINUTES + " minutes");
    seat.take(rig.start(rig.newFolder(), onTheTrain, seat).join(), new Sightings());
    seat.ask(() -> seat.moveTo(rig.story("dispatch"))).join().join();
    var typist = new Typist(seat, rig.random("typist"), Shape.HOT_KEYS_A_SECOND, false, null);
    long up = line.payloadUp();
    long down = line.payloadDown();
    long fromNanos = System.nanoTime();
    long toNanos = fromNanos + TimeUnit.MINUTES.toNanos(MINUTES);
    seat.laptop().thread().execute(() -> typist.work(fromNanos, toNanos));
    for (int minute = 0; minute < MINUTES; minute++) {
      Waits.sleepUntil(fromNanos + TimeUnit.SECONDS.toNanos(60L * minute + 30));
      line.drop();
    }
    Waits.sleepUntil(toNanos);
    Waits.until(
        () -> seat.ask(() -> typist.isDone() && seat.isAllSaved()).join(), 60, "keys are unsaved");
    up = line.payloadUp() - up;
    down = line.payloadDown() - down;
    Tape tape = seat.ask(() -> seat.export(nanos -> (nanos - fromNanos) / 1000)).join();
    var outcome = new Outcome(List.of(tape), 0, 60 * MINUTES, Floor.of(List.of()), List.of());
    Spread saved = outcome.of(_ -> true).saved();
    var audit = new Audit(rig);
    audit.expectSaved(seat.story().id(), seat.user(), (int) saved.count());
    audit.expectEqual(seat.story());
    audit.checkAll();
    seat.laptop().stop().join();
    figures.atMost(
        "payload a keystroke, both ways", "bytes", (double) (up + down) / saved.count(), 40.0);
    figures.add("of which towards the node", "bytes", (double) up / saved.count());
    figures.add("saved p50", "ms", saved.median());
    figures.add("saved p99", "ms", saved.p99());
    figures.add("saved worst", "ms", saved.worst());
    figures.add("connections made anew, for 2 drops", "", tape.moves().size());
  }
}
