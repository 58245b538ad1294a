package org.quillhouse.cli.scripts;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.LaptopListener;

/// A laptop that lives for one command and edits one story. Where a person's laptop would keep its
/// edits and wait, this one fails with a line for the user.
public final class ScriptLaptop implements AutoCloseable {
  private final Deadline deadline;
  private final LaptopPool pool;
  private final Story story;
  private volatile @Nullable String refusal;

  private ScriptLaptop(StoryTarget target, Duration timeout)
      throws InterruptedException, IOException {
    deadline = new Deadline(target::trouble, timeout, "not known to be saved; run it again");
    pool = target.newPool();
    try {
      Laptop laptop =
          deadline.await(pool.start(TempFolder.folder(), target.options(), new Refusals()));
      story = deadline.await(laptop.open(target.story()));
    } catch (RuntimeException e) {
      pool.close();
      throw e;
    }
  }

  public static ScriptLaptop asAdmin(
      ClusterFolder folder, String story, String user, Duration timeout)
      throws InterruptedException, IOException {
    return new ScriptLaptop(StoryTarget.in(folder, story, user, UserRole.ADMIN), timeout);
  }

  public Story story() {
    return story;
  }

  /// Waits until the story is up to date, and none of this laptop's edits is unsaved.
  public void awaitSettled() throws InterruptedException {
    while (!story.isLive() || story.unsaved() > 0) {
      String reason = story.whyClosed().orElse(refusal);
      if (reason != null) {
        throw new SetupException(reason);
      }
      deadline.pause(10);
    }
  }

  @Override
  public void close() {
    pool.close();
  }

  private final class Refusals implements LaptopListener {
    @Override
    public void onRefused(String story, boolean retryable, String reason) {
      if (retryable) {
        deadline.onRefused(reason);
      } else {
        refusal = reason;
      }
    }

    @Override
    public void onDelayed(String story, String reason) {
      deadline.onRefused(reason);
    }

    @Override
    public void onDiskFailure(String reason) {
      refusal = "cannot write a temporary file: " + reason;
    }

    @Override
    public void onFailure(String reason) {
      refusal = reason;
    }
  }
}
