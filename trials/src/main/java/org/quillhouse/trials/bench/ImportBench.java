package org.quillhouse.trials.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.harness.AnswerCheck;
import org.quillhouse.trials.bench.harness.Barrier;
import org.quillhouse.trials.bench.harness.BenchFailure;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.bench.harness.ClusterBenchmark;
import org.quillhouse.trials.bench.harness.LatencyHistogram;
import org.quillhouse.trials.bench.harness.Measurements;
import org.quillhouse.trials.bench.harness.ResourceUsage;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.text.ProseGenerator;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.faults.history.Sha256;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// `quillhouse bench import`. The real command imports stories of 3 kB in six languages, while a
/// laptop on each node types. Then what the desk does with such a store is timed. All that is done
/// at a tenth of the size first. Each run has a new cluster.
@Command(
    name = "import",
    description = "Imports beside typists, then exports, searches and purges.")
public final class ImportBench extends ClusterBenchmark {
  private static final int STORIES = 50_000;
  private static final int KEY_NANOS = 10_000_000;
  private static final int SAMPLES = 21;
  private static final List<String> LANGUAGES = List.of("en", "de", "fr", "sv", "es", "ru");
  private static final JsonMapper JSON = JsonMapper.shared();

  @Option(names = "--only-import", description = "Leaves out all that follows each import.")
  boolean onlyImport;

  @Override
  public String checked() {
    return "Every story was created, every key was saved, and all that was read back was right.";
  }

  @Override
  public List<Measurements> runAll(Barrier barrier) throws IOException {
    var runs = new ArrayList<Measurements>();
    while (runs.size() < options.runs()) {
      var measurements = new Measurements();
      runs.add(
          onCluster(
              barrier,
              3,
              testbed -> {
                run(testbed, measurements);
                return measurements;
              }));
    }
    return runs;
  }

  @Override
  public void run(Testbed testbed, Measurements measurements) {
    testbed.beginRun();
    var typists = testbed.cluster().nodes().stream().map(it -> new Keys(testbed, it)).toList();
    var desk = new Desk(testbed, measurements);
    typeBeside(typists, () -> pause(options.warmUpSeconds()));
    LatencyHistogram calm = typeBeside(typists, () -> pause(options.seconds()));
    measurements.add("calm: saved p99", "ms", calm.p99());
    try {
      for (int size : List.of(options.scaled(STORIES / 10), options.scaled(STORIES))) {
        desk.importUpTo(size, typists);
        if (!onlyImport) {
          desk.use();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var check = new AnswerCheck(testbed);
    typists.forEach(it -> check.expectEqual(it.story));
    check.checkAll();
    typists.forEach(it -> it.laptop.stop().join());
  }

  private static void pause(int seconds) {
    BoundedWaits.sleepUntil(System.nanoTime() + seconds * 1_000_000_000L);
  }

  private static LatencyHistogram typeBeside(List<Keys> typists, Runnable job) {
    var saves = new LatencyHistogram();
    var isOver = new AtomicBoolean();
    List<Thread> threads =
        typists.stream()
            .map(it -> Thread.ofPlatform().daemon().start(() -> it.typeUntil(isOver, saves)))
            .toList();
    try {
      job.run();
    } finally {
      isOver.set(true);
    }
    BoundedWaits.until(
        () ->
            threads.stream().noneMatch(Thread::isAlive)
                && typists.stream().allMatch(it -> it.dueNanos.isEmpty()),
        60,
        "a key is not saved");
    return saves;
  }

  /// A hundred keys a second, each timed from when it was due.
  private static final class Keys implements LaptopListener {
    final ConcurrentNavigableMap<Long, Long> dueNanos = new ConcurrentSkipListMap<>();
    final Laptop laptop;
    final Story story;
    private volatile LatencyHistogram saves = new LatencyHistogram();

    Keys(Testbed testbed, Node node) {
      int index = testbed.cluster().nodes().indexOf(node);
      laptop = testbed.start("typist" + index, index, this).join();
      story = laptop.open(testbed.story("live" + index)).join();
    }

    void typeUntil(AtomicBoolean isOver, LatencyHistogram into) {
      saves = into;
      for (long due = System.nanoTime(); !isOver.get(); due += KEY_NANOS) {
        BoundedWaits.sleepUntil(due);
        long nanos = due;
        laptop.thread().execute(() -> dueNanos.put(story.type("k"), nanos));
      }
    }

    @Override
    public void onSaved(String id, long edit) {
      var saved = dueNanos.headMap(edit, true);
      LatencyHistogram into = saves;
      synchronized (into) {
        saved.values().forEach(nanos -> into.add((System.nanoTime() - nanos) / 1000));
      }
      saved.clear();
    }
  }

  private static final class Desk {
    private final Testbed testbed;
    private final Measurements measurements;
    private final Node node;
    private final String token;
    private final ProseGenerator prose;
    private final Map<String, String> texts = new HashMap<>();
    private int size;

    Desk(Testbed testbed, Measurements measurements) {
      this.testbed = testbed;
      this.measurements = measurements;
      node = testbed.cluster().nodes().getFirst();
      token = testbed.cluster().token("eve", "editor");
      prose = new ProseGenerator(testbed.random("prose"));
    }

    void importUpTo(int wanted, List<Keys> typists) throws IOException {
      Path folder = Files.createDirectories(testbed.newFolder());
      int count = wanted - size;
      for (; size < wanted; size++) {
        write(folder, size);
      }
      testbed.say("importing %,d stories".formatted(count));
      ResourceUsage before = ResourceUsage.read(testbed.cluster());
      long began = System.nanoTime();
      LatencyHistogram saves =
          typeBeside(
              typists,
              () ->
                  expect(
                      command("import", folder.toString()).contains(count + " created"), "import"));
      double seconds = (System.nanoTime() - began) / 1e9;
      double cores =
          ResourceUsage.read(testbed.cluster()).since(before).stream()
              .mapToDouble(ResourceUsage.Load::cores)
              .sum();
      measurements.add(size + ": imported", "a second", count / seconds);
      measurements.add(size + ": nodes' CPU for each", "ms", 1000 * cores * seconds / count);
      measurements.add(size + ": saved median meanwhile", "ms", saves.median());
      measurements.add(size + ": saved p99 meanwhile", "ms", saves.p99());
    }

    /// One story in a thousand is in German and has the word "Wahlen".
    private void write(Path folder, int number) throws IOException {
      List<String> paragraphs =
          Stream.concat(
                  Stream.of(number % 1_002 == 1 ? "Wahlen." : "Mark" + number + "x."),
                  Stream.generate(() -> prose.next(500).replaceAll("[\\s<>&]+", " ").strip())
                      .limit(6))
              .toList();
      texts.put(idOf(number), String.join("\n", paragraphs));
      var body =
          Map.of("contentType", "text/html", "value", "<p>" + String.join("<p>", paragraphs));
      Files.write(
          folder.resolve(idOf(number) + ".json"),
          JSON.writeValueAsBytes(
              Map.of(
                  "language", LANGUAGES.get(number % LANGUAGES.size()),
                  "versionCreated", Instant.ofEpochSecond(1_500_000_000L + number).toString(),
                  "headlines", List.of(Map.of("value", "Story " + number)),
                  "descriptions",
                      List.of(Map.of("role", "quillhouse:desk", "value", "desk" + number % 20)),
                  "bodies", List.of(body))));
    }

    void use() throws IOException {
      once("until search is whole", () -> whole("q=Wahl&limit=200"));
      int german = (size + 1_000) / 1_002;
      often(
          "a stemmed search",
          it ->
              expect(
                  whole("q=Wahl&limit=" + (200 - it)).size() == Math.min(german, 200 - it),
                  "search"));
      often("a take's sign-off", this::signTake);
      often(
          "a list by `wire`",
          it -> expect(!whole("wire=released&limit=" + (200 - it)).isEmpty(), "the list"));
      often("`/api/names`", _ -> expect(get("/api/names").toString().contains("desk1"), "names"));

      Path exported = testbed.newFolder();
      once("export", () -> command("export", exported.toString()));
      for (Map.Entry<String, String> story : texts.entrySet()) {
        JsonNode item = JSON.readTree(exported.resolve(story.getKey() + ".json"));
        expect(
            item.path("bodies").findValuesAsString("value").contains(story.getValue()), "export");
      }

      String backup = Files.createDirectories(testbed.newFolder()).resolve("backup").toString();
      once("backup", () -> command("backup", backup));
      int banned = size - 1 - (size % 1_002 == 2 ? 1 : 0);
      once(
          "grep",
          () -> {
            String found = run(Stream.of("grep", "Mark" + banned + "x", backup));
            expect(found.strip().equals(idOf(banned)), "grep");
            return found;
          });
      once("archive", () -> command("archive", idOf(banned)));
      once("purge", () -> command("purge", idOf(banned), "--yes"));
      texts.remove(idOf(banned));
    }

    /// Each size has stories of its own.
    private void signTake(int sample) {
      String path = "/api/stories/" + idOf(size / 2 + sample);
      JsonNode proof = get(path + "/proof");
      var words =
          Map.of(
              "version",
              proof.path("version").asString(),
              "from",
              0,
              "to",
              5,
              "sha256",
              Sha256.of(proof.path("text").asString().substring(0, 5)));
      var take = Map.of("headline", "Take");
      var request =
          Map.of("kind", "release", "signedAt", Instant.now(), "words", words, "take", take);
      expect(testbed.post(node, path + "/sign-offs", request, token).join().has("id"), "a take");
    }

    /// Each sample has its own limit, since equal questions share an answer.
    private JsonNode whole(String query) {
      var page = new JsonNode[1];
      BoundedWaits.until(
          () -> {
            page[0] = get("/api/stories?" + query);
            return !page[0].path("partial").asBoolean();
          },
          600,
          "the list stays partial: " + query);
      return page[0].path("stories");
    }

    private JsonNode get(String path) {
      return testbed.get(node, path, token).join();
    }

    private void once(String name, Supplier<Object> job) {
      long began = System.nanoTime();
      var _ = job.get();
      measurements.add(size + ": " + name, "s", (System.nanoTime() - began) / 1e9);
      testbed.say(name + " is done");
    }

    private void often(String name, IntConsumer job) {
      var times = new LatencyHistogram();
      for (int sample = 0; sample < SAMPLES; sample++) {
        long began = System.nanoTime();
        job.accept(sample);
        times.add((System.nanoTime() - began) / 1000);
      }
      measurements.add(size + ": " + name + ", median", "ms", times.median());
      measurements.add(size + ": " + name + ", worst", "ms", times.worst());
    }

    private String command(String... words) {
      return run(Stream.concat(Stream.of(words), Stream.of("--dir=" + testbed.cluster().dir())));
    }

    /// With the JVM's options that an operator has.
    private static String run(Stream<String> words) {
      return Launcher.run(Launcher.quillhouse(List.of(), words.toList())).orThrow();
    }

    private String idOf(int number) {
      return testbed.story("old" + number);
    }

    private static void expect(boolean isRight, String what) {
      if (!isRight) {
        throw new BenchFailure(what + " gave a wrong answer");
      }
    }
  }
}
