package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.quillhouse.cli.scripts.EachStory.StoryRefused;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.BodyLimits;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.ninjs.NinjsReader;
import org.quillhouse.node.ninjs.NinjsWriter;
import org.quillhouse.sync.UserRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// Writes each story of its user's lists to a file, by the GET of a whole story.
@Command(
    name = "export",
    description = "Writes each listed story as ID.json, in ninjs. Safe to repeat.")
public final class ExportCommand implements Callable<Integer> {
  private static final int PAUSE_MILLIS = 500;

  /// The longest waiting come first, so a story that is edited meanwhile moves to a later page, and
  /// not to one that has been read. The spike is read twice, for a story that is spiked or brought
  /// back between two lists.
  private static final List<String> LISTS =
      List.of("order=waiting&state=spiked", "order=waiting", "order=waiting&state=spiked");

  /// No smaller file has more characters or styles than an import takes.
  private static final int SMALL_BYTES = 1 << 20;

  private static final String LEFT_OVER = "left-over";

  @Parameters(index = "0", paramLabel = "FOLDER")
  Path folder;

  @Mixin ServerOptions options;

  @Override
  public Integer call() throws InterruptedException {
    return exportFrom(options.cluster(UserRole.ADMIN));
  }

  int exportFrom(StoryTarget cluster) throws InterruptedException {
    try {
      Files.createDirectories(folder);
    } catch (IOException e) {
      throw new SetupException(folder + " is not a folder that can be written", e);
    }
    try (var calls = new StoryCalls(cluster, options.timeout)) {
      var stories = new LinkedHashSet<String>();
      for (String list : LISTS) {
        stories.addAll(awaitWhole(list, calls));
      }
      Set<String> closed = calls.closedStories();
      stories.addAll(closed);
      int failed =
          new EachStory()
              .run(
                  List.copyOf(stories),
                  story -> {
                    if (closed.contains(story)) {
                      throw new StoryRefused(
                          "It is closed until an admin runs `quillhouse confirm`.");
                    }
                    export(story, calls);
                  });
      moveAsideAllBut(stories);
      System.out.printf("%d written, %d failed.%n", stories.size() - failed, failed);
      System.err.println(
          "Archived stories are left out, and so are restricted ones that do not name this user.");
      return failed == 0 ? 0 : 1;
    }
  }

  /// A page can be partial because its homes are not those of the last, so the list begins again.
  private List<String> awaitWhole(String list, StoryCalls calls) throws InterruptedException {
    long endNanos = 0;
    var stories = new ArrayList<String>();
    int mostListed = -1;
    for (String cursor = ""; ; ) {
      HttpAnswer answer =
          calls.list("limit=200&" + list + "&cursor=" + URLEncoder.encode(cursor, UTF_8));
      JsonNode page = Json.MAPPER.readTree(answer.text());
      if (page.path("partial").asBoolean()) {
        if (stories.size() > mostListed) {
          mostListed = stories.size();
          endNanos = System.nanoTime() + options.timeout.toNanos();
        } else if (System.nanoTime() - endNanos > 0) {
          throw new SetupException(
              "the list of stories stays partial, so nothing was written; see `quillhouse status`");
        }
        Thread.sleep(PAUSE_MILLIS);
        stories.clear();
        cursor = "";
        continue;
      }
      page.path("stories").forEach(it -> stories.add(it.path("id").asString()));
      if (!page.path("cursor").isString()) {
        return stories;
      }
      cursor = page.path("cursor").asString();
    }
  }

  /// An earlier export's file of a story that has since been restricted or purged would be imported
  /// as it was then, for all staff. It may be the only copy of another cluster's, so it is kept.
  private void moveAsideAllBut(Set<String> stories) {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(folder, "*" + ImportCommand.SUFFIX)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        String story = name.substring(0, name.length() - ImportCommand.SUFFIX.length());
        if (!stories.contains(story) && isExport(file)) {
          Path aside = Files.createDirectories(folder.resolve(LEFT_OVER)).resolve(name);
          Files.move(file, aside, StandardCopyOption.ATOMIC_MOVE);
          System.err.printf(
              "%s: It is not in this export, so it was moved to %s/.%n", name, LEFT_OVER);
        }
      }
    } catch (IOException e) {
      throw new SetupException("an earlier export's files in " + folder + " could not be moved", e);
    }
  }

  private static boolean isExport(Path file) {
    try {
      return Files.isRegularFile(file) && NinjsWriter.mayHaveWritten(Json.MAPPER.readTree(file));
    } catch (JacksonException _) {
      return false;
    }
  }

  /// One at a time, since a large story takes much memory to read.
  private synchronized void checkLargeOne(byte[] ninjs) throws StoryRefused {
    Optional<String> reason =
        ninjs.length > BodyLimits.TEXT_BYTES
            ? Optional.of("It has over 16 MB.")
            : NinjsReader.read(Json.MAPPER.readTree(ninjs), _ -> {}).story().whyTooLarge();
    if (reason.isPresent()) {
      throw new StoryRefused(
          "No import could take it. "
              + reason.get()
              + " A GET still gives it, and a backup has it.");
    }
  }

  /// A file is absent or whole, and only its owner may read it.
  private void export(String story, StoryCalls calls)
      throws IOException, InterruptedException, StoryRefused {
    HttpAnswer answer = calls.get("/" + story);
    ImportCommand.check(answer);
    byte[] ninjs = answer.bytes().orElseThrow();
    if (ninjs.length > SMALL_BYTES) {
      checkLargeOne(ninjs);
    }
    Path file = folder.resolve(story + ImportCommand.SUFFIX);
    if (Files.exists(file) && !file.toRealPath().getFileName().equals(file.getFileName())) {
      throw new StoryRefused("This folder takes it for " + file.toRealPath().getFileName() + ".");
    }
    Path part = Files.createTempFile(folder, ".", ".part");
    Files.write(part, ninjs);
    Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
