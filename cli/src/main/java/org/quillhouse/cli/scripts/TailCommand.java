package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// Follows a story through any node's failure, and says why if it cannot go on. It prints on the
/// laptop's thread, so a slow reader holds up its own connection and nothing piles up.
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
    var troubles = new Troubles();
    Laptop laptop = deadline.await(pool.start(folder, target.options(), troubles));
    // Asked on the laptop's thread, so that no change can come before the first line.
    Story story =
        deadline.await(
            CompletableFuture.supplyAsync(() -> follow(laptop, target.story()), laptop.thread())
                .join());
    while (!System.out.checkError()) {
      Thread.sleep(1000);
      try {
        Optional<String> end = troubles.failure.or(story::whyClosed);
        if (end.isPresent()) {
          throw new SetupException(end.get());
        } else if (!story.isLive()) {
          target.failIfSignedOut();
        }
      } catch (LaptopException denied) {
        throw new SetupException(String.valueOf(denied.getMessage()));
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

  /// Otherwise a `tail` that is turned away, or whose laptop has halted, would look like a quiet
  /// story.
  private static final class Troubles implements LaptopListener {
    private volatile Optional<String> failure = Optional.empty();

    @Override
    public void onDiskFailure(String reason) {
      failure = Optional.of("cannot write its copy in the temporary folder: " + reason);
    }

    @Override
    public void onFailure(String reason) {
      failure = Optional.of(reason);
    }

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
