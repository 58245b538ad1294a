package org.quillhouse.trials.bench;

import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.trials.bench.harness.AnswerCheck;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.ResourceUsage;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.load.HotStory;
import org.quillhouse.trials.bench.text.BigStory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Sha256;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/// `quillhouse bench beside`. One laptop types steadily into the big story, on one of its homes.
/// Each second that same node is given a chore, of one kind after another.
@Command(name = "beside", description = "Keys in the big story while it is signed off and indexed.")
public final class InterferenceBench extends ClusterBenchmark {
  private static final int KEY_NANOS = 10_000_000;
  private static final int EXCERPT_CHARACTERS = 10_000;

  @Override
  public String checked() {
    return "Every copy was equal, and the wire got the words that were signed off.";
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    testbed.beginRun();
    String id = testbed.story("big");
    testbed.say("typing the story");
    new HotStory(testbed, id, options.scaled(BigStory.CHARACTERS)).typeTheRest();
    var desk = new Desk(testbed, id);
    desk.typeBeside(() -> {}, options.warmUpSeconds, new Measurements(), "");
    desk.typeBeside(() -> {}, options.seconds, measurements, "nothing else");
    desk.typeBeside(desk::signOffAndFetch, options.seconds, measurements, "signing off");
    desk.typeBeside(desk::list, options.seconds, measurements, "the desk open");
    desk.finish();
  }

  private static final class Desk implements LaptopListener {
    private final Testbed testbed;
    private final Node node;
    private final String token;
    private final Laptop typist;
    private final Laptop editor;
    private final Story typed;
    private final Story read;
    private final RandomGenerator random;
    private final ConcurrentNavigableMap<Long, Long> typedAtNanos = new ConcurrentSkipListMap<>();
    private volatile LatencyHistogram saves = new LatencyHistogram();

    Desk(Testbed testbed, String id) {
      this.testbed = testbed;
      node = testbed.cluster().homes(id).getFirst();
      token = testbed.cluster().token("eve", "editor");
      random = testbed.random("excerpts");
      var there = LaptopOptions.of(token, List.of(node.url())).onlyThose();
      typist = testbed.start(testbed.newFolder(), there, this).join();
      editor = testbed.start("reader", 0, new LaptopListener() {}).join();
      typed = typist.open(id).join();
      read = editor.open(id).join();
    }

    @Override
    public void onSaved(String story, long edit) {
      var saved = typedAtNanos.headMap(edit, true);
      saved.values().forEach(nanos -> saves.add((System.nanoTime() - nanos) / 1000));
      saved.clear();
    }

    void typeBeside(Runnable chore, int seconds, Measurements measurements, String label) {
      saves = new LatencyHistogram();
      var chores = new LatencyHistogram();
      ResourceUsage before = ResourceUsage.read(testbed.cluster());
      long began = System.nanoTime();
      long end = began + seconds * 1_000_000_000L;
      Thread keys = Thread.ofPlatform().daemon().start(() -> type(began, end));
      for (long due = began; due - end < 0 && keys.isAlive(); due += 1_000_000_000) {
        BoundedWaits.sleepUntil(due);
        long asked = System.nanoTime();
        chore.run();
        chores.add((System.nanoTime() - asked) / 1000);
      }
      BoundedWaits.until(() -> !keys.isAlive() && typedAtNanos.isEmpty(), 60, "a key is not saved");
      ResourceUsage.Load load =
          ResourceUsage.read(testbed.cluster()).since(before).stream()
              .filter(it -> it.node().equals(node.name()))
              .findAny()
              .orElseThrow(() -> new BenchFailure(node.name() + " has died"));
      measurements.add(label + ": saved median", "ms", saves.median());
      measurements.atMost(label + ": saved p99", "ms", saves.p99(), 20.0);
      measurements.add(label + ": saved worst", "ms", saves.worst());
      measurements.add(label + ": the chore, median", "ms", chores.median());
      measurements.add(label + ": the node's CPU", "cores", load.cores());
      measurements.atMost(label + ": the node's memory", "MB", load.residentMegabytes(), 512.0);
    }

    private void type(long began, long end) {
      for (long due = began; due - end < 0; due += KEY_NANOS) {
        BoundedWaits.sleepUntil(due);
        long dueNanos = due;
        typist.thread().execute(() -> typedAtNanos.put(typed.type("k"), dueNanos));
      }
    }

    void signOffAndFetch() {
      var version = new ByteWriter();
      int from = random.nextInt(read.length() / 2);
      int to = from + Math.min(EXCERPT_CHARACTERS, read.length() / 2);
      String words =
          read.read(replica -> {
            replica.history().version().write(version);
            return replica.text(from, to);
          });
      var named =
          Map.of(
              "version",
              Base64.getUrlEncoder().encodeToString(version.toBytes()),
              "from",
              from,
              "to",
              to,
              "sha256",
              Sha256.of(words));
      var approval = Map.of("kind", "release", "signedAt", Instant.now(), "words", named);
      String path = "/api/stories/" + read.id() + "/sign-offs";
      String signOff = testbed.post(node, path, approval, token).join().path("id").asString();
      JsonNode item = testbed.get(node, path + "/" + signOff + "/ninjs", token).join();
      if (!item.at("/bodies/0/value").asString().equals(words)) {
        throw new BenchFailure("the wire got other words than were signed off");
      }
    }

    void list() {
      testbed.get(node, "/api/stories", token).join();
    }

    void finish() {
      BoundedWaits.until(
          () -> testbed.get(node, "/api/stories", token).join().toString().contains(read.id()),
          60,
          "the story is not on the desk");
      var answerCheck = new AnswerCheck(testbed);
      answerCheck.expectEqual(typed);
      answerCheck.expectEqual(read);
      answerCheck.checkAll();
      typist.stop().join();
      editor.stop().join();
    }
  }
}
