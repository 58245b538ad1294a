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
import org.quillhouse.text.ByteWriter;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Sha256;
import org.quillhouse.trials.text.BigStory;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/// `quillhouse bench beside`. One laptop types steadily into the big story, on one of its homes.
/// Each second that same node is given a chore, of one kind after another.
@Command(name = "beside", description = "Keys in the big story while it is signed off and indexed.")
public final class BesideBench extends ClusterBenchmark {
  private static final int KEY_NANOS = 10_000_000;
  private static final int EXCERPT_CHARACTERS = 10_000;

  @Override
  String checked() {
    return "Every copy was equal, and the wire got the words that were signed off.";
  }

  @Override
  void run(Rig rig, Figures figures) {
    rig.beginRun();
    String id = rig.story("big");
    rig.say("typing the story");
    new HotStory(rig, id, options.scaled(BigStory.CHARACTERS)).typeTheRest();
    var desk = new Desk(rig, id);
    desk.typeBeside(() -> {}, options.warmUpSeconds, new Figures(), "");
    desk.typeBeside(() -> {}, options.seconds, figures, "nothing else");
    desk.typeBeside(desk::signOffAndFetch, options.seconds, figures, "signing off");
    desk.typeBeside(desk::list, options.seconds, figures, "the desk open");
    desk.finish();
  }

  private static final class Desk implements LaptopListener {
    private final Rig rig;
    private final Node node;
    private final String token;
    private final Laptop typist;
    private final Laptop editor;
    private final Story typed;
    private final Story read;
    private final RandomGenerator random;
    private final ConcurrentNavigableMap<Long, Long> typedAtNanos = new ConcurrentSkipListMap<>();
    private volatile Spread saves = new Spread();

    Desk(Rig rig, String id) {
      this.rig = rig;
      node = rig.cluster().homes(id).getFirst();
      token = rig.cluster().token("eve", "editor");
      random = rig.random("excerpts");
      var there = LaptopOptions.of(token, List.of(node.url())).onlyThose();
      typist = rig.start(rig.newFolder(), there, this).join();
      editor = rig.start("reader", 0, new LaptopListener() {}).join();
      typed = typist.open(id).join();
      read = editor.open(id).join();
    }

    @Override
    public void onSaved(String story, long edit) {
      var saved = typedAtNanos.headMap(edit, true);
      saved.values().forEach(nanos -> saves.add((System.nanoTime() - nanos) / 1000));
      saved.clear();
    }

    void typeBeside(Runnable chore, int seconds, Figures figures, String label) {
      saves = new Spread();
      var chores = new Spread();
      Usage before = Usage.read(rig.cluster());
      long began = System.nanoTime();
      long end = began + seconds * 1_000_000_000L;
      Thread keys = Thread.ofPlatform().daemon().start(() -> type(began, end));
      for (long due = began; due - end < 0 && keys.isAlive(); due += 1_000_000_000) {
        Waits.sleepUntil(due);
        long asked = System.nanoTime();
        chore.run();
        chores.add((System.nanoTime() - asked) / 1000);
      }
      Waits.until(() -> !keys.isAlive() && typedAtNanos.isEmpty(), 60, "a key is not saved");
      Usage.Load load =
          Usage.read(rig.cluster()).since(before).stream()
              .filter(it -> it.node().equals(node.name()))
              .findAny()
              .orElseThrow(() -> new BenchFailure(node.name() + " has died"));
      figures.add(label + ": saved median", "ms", saves.median());
      figures.atMost(label + ": saved p99", "ms", saves.p99(), 20.0);
      figures.add(label + ": saved worst", "ms", saves.worst());
      figures.add(label + ": the chore, median", "ms", chores.median());
      figures.add(label + ": the node's CPU", "cores", load.cores());
      figures.atMost(label + ": the node's memory", "MB", load.residentMegabytes(), 512.0);
    }

    private void type(long began, long end) {
      for (long due = began; due - end < 0; due += KEY_NANOS) {
        Waits.sleepUntil(due);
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
      String signOff = rig.post(node, path, approval, token).join().path("id").asString();
      JsonNode item = rig.get(node, path + "/" + signOff + "/ninjs", token).join();
      if (!item.at("/bodies/0/value").asString().equals(words)) {
        throw new BenchFailure("the wire got other words than were signed off");
      }
    }

    void list() {
      rig.get(node, "/api/stories", token).join();
    }

    void finish() {
      Waits.until(
          () -> rig.get(node, "/api/stories", token).join().toString().contains(read.id()),
          60,
          "the story is not on the desk");
      var audit = new Audit(rig);
      audit.expectEqual(typed);
      audit.expectEqual(read);
      audit.checkAll();
      typist.stop().join();
      editor.stop().join();
    }
  }
}
