package org.quillhouse.cli.scripts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.quillhouse.cli.scripts.EachStory.StoryRefused;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.BodyLimits;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.ninjs.FileKinds;
import org.quillhouse.node.ninjs.NinjsReader;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.access.AccessList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/// Creates a story for each file of a folder, by the PUT of a whole story.
@Command(
    name = "import",
    description = "Creates a story from each ID.json, in ninjs. Safe to repeat.")
public final class ImportCommand implements Callable<Integer> {
  static final String SUFFIX = ".json";

  @Parameters(index = "0", paramLabel = "FOLDER")
  Path folder;

  @Mixin ServerOptions options;

  private final AtomicInteger created = new AtomicInteger();

  /// How many stories lost each kind of part.
  private final Map<String, Integer> dropped = new ConcurrentSkipListMap<>();

  @Override
  public Integer call() throws InterruptedException {
    List<String> files = filesToImport();
    int failed;
    try (var calls = new StoryCalls(options.cluster(UserRole.ADMIN), options.timeout)) {
      failed = new EachStory().run(files, name -> importFile(name, calls));
    }
    dropped.forEach((part, count) -> System.out.println("Dropped from " + count + ": " + part));
    System.out.printf(
        "%d created, %d there already, %d failed.%n",
        created.get(), files.size() - created.get() - failed, failed);
    return failed == 0 ? 0 : 1;
  }

  private List<String> filesToImport() {
    try (Stream<Path> all = Files.list(folder)) {
      List<String> names =
          all.map(it -> it.getFileName().toString())
              .filter(it -> !it.startsWith("."))
              .sorted()
              .toList();
      if (names.isEmpty()) {
        throw new SetupException(folder + " has no files");
      }
      return names;
    } catch (IOException e) {
      throw new SetupException(folder + " is not a folder that can be read", e);
    }
  }

  private void importFile(String name, StoryCalls calls)
      throws IOException, InterruptedException, StoryRefused {
    Path file = folder.resolve(name);
    if (!Files.isRegularFile(file) || Files.size(file) > BodyLimits.TEXT_BYTES) {
      throw new StoryRefused("It is not a file of at most 16 MB.");
    }
    byte[] ninjs = Files.readAllBytes(file);
    String story = name.substring(0, Math.max(0, name.length() - SUFFIX.length()));
    if (!name.endsWith(SUFFIX) || !Names.isValid(story)) {
      throw new StoryRefused(
          FileKinds.nameInPlaceOfJson(ninjs)
              .map(kind -> "This is " + kind + ". Convert it to ninjs 3.1.")
              .orElse("Name it ID.json. An id is " + Names.RULE + "."));
    }
    HttpAnswer answer = calls.put("/" + story, ninjs);
    if (answer.status() == 409) {
      setAccess(story, NinjsReader.accessOf(Json.MAPPER.readTree(ninjs)), calls);
      answer = calls.put("/" + story, ninjs);
    }
    check(answer);
    created.addAndGet(answer.status() == 201 ? 1 : 0);
    Json.MAPPER
        .readTree(answer.text())
        .path("dropped")
        .forEach(
            part -> dropped.merge(part.asString().replaceAll("\\p{Cc}", "?"), 1, Integer::sum));
  }

  /// The id is free, so this changes nobody else's story. Nor does it replace a list that somebody
  /// has set for one to come.
  ///
  /// @param list empty to open the story to all staff
  private static void setAccess(String story, Optional<AccessList> list, StoryCalls calls)
      throws InterruptedException, StoryRefused {
    String path = "/" + story + "/access";
    String tag =
        PrivateIds.ownerTagIn(story).isPresent() ? tagIfOnlyOwners(story, calls.get(path)) : "";
    check(
        list.isPresent()
            ? calls.put(path, Json.MAPPER.writeValueAsBytes(list.get()), tag)
            : calls.delete(path, tag));
  }

  /// A private id needs a tag even for its first list.
  private static String tagIfOnlyOwners(String story, HttpAnswer access) throws StoryRefused {
    check(access);
    JsonNode list = Json.MAPPER.readTree(access.text());
    boolean isOnlyOwners =
        list.path("groups").isEmpty()
            && list.path("users").propertyNames().stream()
                .map(PrivateIds::ownerTagOf)
                .allMatch(PrivateIds.ownerTagIn(story).orElseThrow()::equals);
    return isOnlyOwners ? access.header("ETag").orElse("") : "";
  }

  static void check(HttpAnswer answer) throws StoryRefused {
    if (answer.status() / 100 != 2) {
      throw new StoryRefused(answer.detail().orElseGet(answer::trouble));
    }
  }
}
