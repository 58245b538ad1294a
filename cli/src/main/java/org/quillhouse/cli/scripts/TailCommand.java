package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// Follows a story through any failure, and ends only when its reader or its token does. It prints
/// on the laptop's thread, so a slow reader holds up its own connection and nothing piles up.
@Command(
    name = "tail",
    description =
        "Prints a story, and then each saved change, as JSON lines: at, deleted, inserted.")
public final class TailCommand implements Callable<Integer> {
  @Mixin TargetOptions options;

  @Override
  public Integer call() throws InterruptedException, IOException {
    StoryTarget target = options.target();
    var deadline =
        new Deadline(target::trouble, options.timeout, "no node could give the story in time");
    Path folder = TempFolder.folder();
    LaptopPool pool = target.newPool();
    Laptop laptop = deadline.await(pool.start(folder, target.options(), new Refusals()));
    // Asked on the laptop's thread, so that no change can come before the first line.
    Story story =
        deadline.await(
            CompletableFuture.supplyAsync(() -> follow(laptop, target.story()), laptop.thread())
                .join());
    while (!System.out.checkError()) {
      Thread.sleep(1000);
      if (story.whyClosed().isPresent()) {
        throw new SetupException(story.whyClosed().get());
      } else if (!story.isLive()) {
        target.failIfSignedOut();
      }
    }
    return 0;
  }

  private static CompletableFuture<Story> follow(Laptop laptop, String id) {
    return laptop
        .open(id, new Printer())
        .thenApply(story -> {
          print(new Change(0, 0, story.text()));
          return story;
        });
  }

  /// Otherwise a `tail` that the nodes' new release turns away would look like a quiet story.
  private static final class Refusals implements LaptopListener {
    @Override
    public void onRefused(String story, boolean retryable, String reason) {
      if (retryable) {
        System.err.println("Waiting: " + reason);
      }
    }
  }

  private record Change(int at, int deleted, String inserted) {}

  /// A change after which the same edit has `more`.
  private record Part(int at, int deleted, String inserted, boolean more) {}

  private static final class Printer implements StoryWatcher {
    @Override
    public void changed(int at, int deleted, String inserted) {
      print(new Change(at, deleted, inserted));
    }

    @Override
    public void onMerged(History history, Version before) {}

    @Override
    public void changedInPart(int at, int deleted, String inserted) {
      print(new Part(at, deleted, inserted, true));
    }
  }

  private static void print(Record change) {
    System.out.writeBytes((Json.MAPPER.writeValueAsString(change) + "\n").getBytes(UTF_8));
    System.out.flush();
  }
}
