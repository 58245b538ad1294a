package org.quillhouse.laptop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.sync.laptop.store.FolderIndex;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// The library on a real disk, from a thread of the caller's.
class LaptopPoolTest {
  private static final LaptopOptions ANA =
      LaptopOptions.of(
              "x."
                  + Base64.getUrlEncoder().encodeToString("{\"sub\":\"ana\"}".getBytes(UTF_8))
                  + ".y",
              List.of("http://127.0.0.1:1"))
          .startingOffline();
  private static final LaptopListener NOBODY = new LaptopListener() {};

  @TempDir Path folder;

  @Test
  void aStoryBegunOfflineIsThereAfterARestart() {
    try (var pool = new LaptopPool()) {
      Story story = pool.start(folder, ANA, NOBODY).join().open("verdict").join();
      story.type("Guilty");
      story.setField("slug", "TRIAL");
    }

    try (var pool = new LaptopPool()) {
      Story story = pool.start(folder, ANA, NOBODY).join().open("verdict").join();
      assertThat(story.text()).isEqualTo("Guilty");
      assertThat(story.fields()).containsEntry("slug", "TRIAL");
      assertThat(story.unsaved()).isEqualTo(2);
    }
  }

  @Test
  void anEditReachesTheDiskThoughTheLaptopsThreadStaysBusy() {
    try (var pool = new LaptopPool()) {
      Laptop laptop = pool.start(folder, ANA, NOBODY).join();
      Story story = laptop.open("verdict").join();
      File file = folder.resolve(FolderIndex.fileOf("verdict")).toFile();
      Instant deadline = Instant.now().plusSeconds(20);

      long bytes =
          laptop.call(() -> {
            story.type("Guilty");
            while (file.length() == 0 && Instant.now().isBefore(deadline)) {
              Thread.onSpinWait();
            }
            return file.length();
          });

      assertThat(bytes).isPositive();
    }
  }

  @Test
  void aDraftTakesBackTheHandInOfAnEarlierRun() {
    for (StoryState state : List.of(StoryState.READY, StoryState.DRAFT)) {
      try (var pool = new LaptopPool()) {
        Story story = pool.start(folder, ANA, NOBODY).join().open("verdict").join();

        story.setField("state", state.toString());

        assertThat(story.fields().get("state")).isEqualTo(state.toString());
        assertThatThrownBy(() -> story.setField("state", "spiked")).hasMessageContaining("spike");
      }
    }
  }

  @Test
  void aSpikedStoryReadsAsSpikedAndTakesNoOtherState() {
    try (var pool = new LaptopPool()) {
      Story story = pool.start(folder, ANA, NOBODY).join().open("verdict").join();

      story.take(List.of(new Edit.Annotation(new Author("ana", 1), 0, null, true, "spike")));

      assertThat(story.fields()).containsEntry("state", "spiked");
      assertThatThrownBy(() -> story.setField("state", "ready")).hasMessageContaining("is spiked");
    }
  }

  @Test
  void oneOpenersCloseEndsNobodyElsesStory() {
    try (var pool = new LaptopPool()) {
      Laptop laptop = pool.start(folder, ANA, NOBODY).join();
      Supplier<CompletableFuture<Story>> openTwice =
          () -> {
            var _ = laptop.open("verdict").thenAccept(Story::close);
            return laptop.open("verdict");
          };

      CompletableFuture<Story> second =
          CompletableFuture.supplyAsync(openTwice, laptop.thread()).join();

      assertThat(second).succeedsWithin(Duration.ofSeconds(20));
      Story third = laptop.open("verdict").join();
      third.close();
      third.close();
      assertThat(second.join().type("Guilty")).isOne();
      assertThatThrownBy(third::text).hasMessage("the story is closed");
    }
  }

  @Test
  void aFolderServesOneLaptopAtATime() {
    try (var pool = new LaptopPool()) {
      Laptop first = pool.start(folder, ANA, NOBODY).join();

      assertThatThrownBy(pool.start(folder, ANA, NOBODY)::join)
          .hasCauseInstanceOf(LaptopException.class);
      first.stop().join();
      assertThat(pool.start(folder, ANA, NOBODY).join()).isNotNull();
    }
  }

  @Test
  void aLaptopThatCannotWriteSaysSoAndTakesNoMore() throws Exception {
    var failure = new CompletableFuture<String>();
    var listener =
        new LaptopListener() {
          @Override
          public void onDiskFailure(String reason) {
            failure.complete(reason);
          }
        };
    try (var pool = new LaptopPool()) {
      Story story = pool.start(folder.resolve("ana"), ANA, listener).join().open("verdict").join();
      Files.move(folder.resolve("ana"), folder.resolve("gone"));

      story.type("Guilty");

      assertThat(failure.join()).contains("ana");
      assertThatThrownBy(() -> story.type("!")).isInstanceOf(LaptopException.class);
      assertThat(story.saved()).isCompletedExceptionally();
    }
  }

  @Test
  void aWatcherThatThrowsDisturbsNeitherTheStoryNorAnotherWatcher() {
    var heard = new StringBuilder();
    StoryWatcher throwing =
        (_, _, _) -> {
          throw new IllegalStateException("a bug in the program");
        };
    try (var pool = new LaptopPool()) {
      Laptop laptop = pool.start(folder, ANA, NOBODY).join();
      Story story = laptop.open("verdict", throwing).join();
      laptop.open("verdict", (at, _, inserted) -> heard.insert(at, inserted)).join();
      var elsewhere = new Replica();

      story.take(List.of(elsewhere.insert(new Author("ana", 1), 0, "Guilty", 0)));
      story.take(List.of(elsewhere.insert(new Author("ana", 2), 0, "Not ", 0)));

      assertThat(story.text()).isEqualTo("Not Guilty").isEqualTo(heard.toString());
    }
  }

  @Test
  void openingAStoryAgainLeavesItsWatcherInPlace() {
    var heard = new StringBuilder();
    try (var pool = new LaptopPool()) {
      Laptop laptop = pool.start(folder, ANA, NOBODY).join();
      laptop.open("verdict", (at, _, inserted) -> heard.insert(at, inserted)).join();
      Story story = laptop.open("verdict").join();

      story.take(List.of(new Replica().insert(new Author("ana", 1), 0, "Guilty", 0)));

      assertThat(heard).hasToString("Guilty");
    }
  }
}
