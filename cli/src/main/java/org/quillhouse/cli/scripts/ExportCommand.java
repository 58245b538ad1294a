package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Callable;
import org.quillhouse.cli.scripts.EachStory.StoryRefused;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.sync.UserRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/// Writes each story of its user's lists to a file, by the GET of a whole story.
@Command(name = "export", description = "Writes each story as ID.json, in ninjs. Safe to repeat.")
public final class ExportCommand implements Callable<Integer> {
  private static final int PAUSE_MILLIS = 500;

  /// The longest waiting come first, so a story that is edited meanwhile moves to a later page, and
  /// not to one that has been read.
  private static final List<String> LISTS = List.of("order=waiting", "order=waiting&state=spiked");

  @Parameters(index = "0", paramLabel = "FOLDER")
  Path folder;

  @Mixin ServerOptions options;

  @Override
  public Integer call() throws InterruptedException {
    StoryTarget cluster = options.cluster(UserRole.ADMIN);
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
      int failed = new EachStory().run(List.copyOf(stories), story -> export(story, calls));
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
          calls.get("?limit=200&" + list + "&cursor=" + URLEncoder.encode(cursor, UTF_8));
      if (answer.status() != 200) {
        throw new SetupException(answer.trouble());
      }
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

  /// A file is absent or whole, and only its owner may read it.
  private void export(String story, StoryCalls calls)
      throws IOException, InterruptedException, StoryRefused {
    HttpAnswer answer = calls.get("/" + story);
    ImportCommand.check(answer);
    Path file = folder.resolve(story + ImportCommand.SUFFIX);
    if (Files.exists(file) && !file.toRealPath().getFileName().equals(file.getFileName())) {
      throw new StoryRefused("This folder takes it for " + file.toRealPath().getFileName() + ".");
    }
    Path part = Files.createTempFile(folder, ".", ".part");
    Files.write(part, answer.bytes().orElseThrow());
    Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
