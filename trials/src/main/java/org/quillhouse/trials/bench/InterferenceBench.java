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
import org.quillhouse.trials.bench.load.HotStoryWriter;
import org.quillhouse.trials.bench.text.BigStory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Sha256;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/// `quillhouse bench beside`. One laptop types steadily into the big story, on one of its homes.
/// Once a second that node is also given a job, such as a sign-off or a story list, and the
/// benchmark measures what this does to save latency.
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
    new HotStoryWriter(testbed, id, options.scaled(BigStory.CHARACTERS)).typeTheRest();
    var clients = new Clients(testbed, id);
    clients.typeBeside(() -> {}, options.warmUpSeconds(), new Measurements(), "");
    clients.typeBeside(() -> {}, options.seconds(), measurements, "nothing else");
    clients.typeBeside(clients::signOffAndFetch, options.seconds(), measurements, "signing off");
    clients.typeBeside(clients::list, options.seconds(), measurements, "the desk open");
    clients.finish();
  }

  private static final class Clients implements LaptopListener {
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

    Clients(Testbed testbed, String id) {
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

    void typeBeside(Runnable job, int seconds, Measurements measurements, String label) {
      saves = new LatencyHistogram();
      var jobTimes = new LatencyHistogram();
      ResourceUsage before = ResourceUsage.read(testbed.cluster());
      long began = System.nanoTime();
      long end = began + seconds * 1_000_000_000L;
      Thread keys = Thread.ofPlatform().daemon().start(() -> type(began, end));
      for (long due = began; due - end < 0 && keys.isAlive(); due += 1_000_000_000) {
        BoundedWaits.sleepUntil(due);
        long asked = System.nanoTime();
        job.run();
        jobTimes.add((System.nanoTime() - asked) / 1000);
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
      measurements.add(label + ": the chore, median", "ms", jobTimes.median());
      measurements.add(label + ": the node's CPU", "cores", load.cores());
      measurements.atMost(label + ": the node's memory", "MB", load.residentMegabytes(), 2_048.0);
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
      var signOffRequest = Map.of("kind", "release", "signedAt", Instant.now(), "words", named);
      String path = "/api/stories/" + read.id() + "/sign-offs";
      String signOff = testbed.post(node, path, signOffRequest, token).join().path("id").asString();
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
