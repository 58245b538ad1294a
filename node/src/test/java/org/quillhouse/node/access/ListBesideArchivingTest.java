package org.quillhouse.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// A whole archiving comes before each step of a change of the list in turn, as on a slow node.
class ListBesideArchivingTest {
  private static final String STORY = "inquiry";
  private static final List<AccessList> ONLY_ANA =
      List.of(new AccessList(Map.of("ana", AccessLevel.MANAGE), Map.of()));

  private final CoreLoop core = new CoreLoop(Throwable::printStackTrace);

  @AfterEach
  void stop() {
    core.stop();
  }

  @Test
  void theStoryNeverGetsAListThatItsSuccessorLacks(@TempDir Path data) throws Exception {
    var outcomes = new ArrayList<Integer>();
    for (int step = 0; ; step++) {
      var desk = new Desk(data, step);
      boolean isAcknowledged = desk.restrict();
      if (desk.stepsLeft >= 0) {
        break;
      }
      int carriedOn = desk.carriedOn.join();
      assertThat(desk.story(STORY).signOffs()).as("archived at step %s", step).hasSize(carriedOn);
      assertThat(carriedOn).isGreaterThanOrEqualTo(isAcknowledged ? 1 : 0);
      outcomes.add(carriedOn);
    }
    assertThat(outcomes).contains(0, 1);
  }

  private final class Desk implements StatementLog {
    final CompletableFuture<Integer> carriedOn = new CompletableFuture<>();
    volatile int stepsLeft;
    private final Map<String, History> stories = new HashMap<>();
    private final GossipMap orders;
    private long authors;

    Desk(Path data, int steps) {
      stepsLeft = steps;
      // In a folder that does not exist, so that no order is written after the test.
      orders = new GossipMap("n1", data.resolve("none/none"), () -> {}, _ -> {});
    }

    boolean restrict() throws InterruptedException, CoreBusyException {
      try {
        lists()
            .change(
                STORY,
                "ana",
                it ->
                    Optional.of(it.next(7, "ana", 1_000, ONLY_ANA))
                        .filter(_ -> !it.isRestricted()));
        return true;
      } catch (HttpProblem problem) {
        assertThat(problem.status()).isEqualTo(503);
        return false;
      }
    }

    History story(String id) {
      return stories.computeIfAbsent(id, _ -> new History());
    }

    @Override
    public void read(String story, Consumer<ReadResult<List<Edit.SignOff>>> asker) {
      step(() -> asker.accept(new ReadResult.Found<>(StatementLog.statementsIn(story(story)))));
    }

    @Override
    public void append(String story, String statement, Consumer<Boolean> isSaved) {
      add(story, new Edit.SignOff(new Author(USER, ++authors), 0, null, statement), isSaved);
    }

    @Override
    public void add(String story, Edit.SignOff statement, Consumer<Boolean> isSaved) {
      step(() -> {
        story(story).apply(statement);
        isSaved.accept(true);
      });
    }

    private void step(Runnable step) {
      int left = stepsLeft;
      stepsLeft = left - 1;
      if (left == 0) {
        Thread.startVirtualThread(() -> archiveBefore(step));
      } else {
        step.run();
      }
    }

    private void archiveBefore(Runnable step) {
      try {
        orders.add(new ArchivedStories.Succession(STORY, STORY + ".2", STORY, 10).asOrder());
        lists().finishForArchiving(STORY);
        carriedOn.complete(core.ask(() -> story(STORY).signOffs().size()));
      } catch (InterruptedException | CoreBusyException | RuntimeException e) {
        carriedOn.completeExceptionally(e);
      }
      core.execute(step);
    }

    /// Each call stands for another node. None of them reads a disk.
    @SuppressWarnings({"unchecked", "NullAway"})
    private AccessLists lists() {
      var reads =
          (StoryReads)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {StoryReads.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("lastLossOf")) {
                      return LossStamp.NONE;
                    }
                    var asker = (Consumer<ReadResult<History>>) arguments[2];
                    asker.accept(new ReadResult.Found<>(story(STORY).frozen()));
                    return null;
                  });
      return new AccessLists(core, reads, this, null, new ArchivedStories(orders));
    }
  }
}
