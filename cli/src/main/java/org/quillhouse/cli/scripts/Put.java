package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Fleet;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.OpenStory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// Makes a story's text equal to the input, and can be repeated however the last try ended.
///
/// Comparing is not enough for that. A try that was cut off may have left its edits on one home,
/// where the next try does not see them, and both would be saved in the end. So edits are fsynced
/// here before any is sent, the folder stays until they are saved, and the next try begins by
/// finishing them.
@Command(name = "put", description = "Makes a story's text equal to stdin. Safe to repeat.")
public final class Put implements Callable<Integer> {
  private static final int MAX_INPUT_BYTES = 4 * OpenStory.MAX_EDIT_CHARACTERS;

  @Mixin TargetOptions options;

  @Option(
      names = "--state",
      paramLabel = "DIR",
      description = "Where an unfinished put waits for its repeat (~/.local/state/quillhouse).")
  Path state = Path.of(System.getProperty("user.home"), ".local", "state", "quillhouse");

  private volatile @Nullable String refusal;

  @Override
  public Integer call() throws InterruptedException, IOException {
    Target target = options.target();
    String wanted = readInput();
    Path folder = state.resolve(target.fileName());
    var deadline = new Deadline(options.timeout, "not known to be saved; run it again");
    List<Splice> splices;
    try (Fleet fleet = target.newFleet()) {
      Laptop laptop = deadline.await(fleet.start(folder, target.options(), new Refusals()));
      Story story = settled(laptop, target, deadline);
      laptop.offline();
      splices = Difference.between(story.text(), wanted);
      splices.forEach(splice -> apply(splice, story));
      laptop.stop().join();
      if (!splices.isEmpty()) {
        laptop = deadline.await(fleet.start(folder, target.options(), new Refusals()));
        settled(laptop, target, deadline);
      }
    }
    Scratch.discard(folder);
    System.err.println(splices.isEmpty() ? "Unchanged." : "Saved. Changes: " + splices.size());
    return 0;
  }

  /// The story, once it is up to date and none of this laptop's edits is unsaved.
  private Story settled(Laptop laptop, Target target, Deadline deadline)
      throws InterruptedException {
    Story story = deadline.await(laptop.open(target.story()));
    for (int waits = 1; !story.isLive() || story.unsaved() > 0; waits++) {
      String reason = refusal;
      if (reason != null) {
        throw new SetupException(reason);
      }
      if (waits % 500 == 0) {
        target.failIfSignedOut();
      }
      deadline.pause(10);
    }
    return story;
  }

  private static void apply(Splice splice, Story story) {
    int end = splice.at() + splice.deleted();
    while (end > splice.at()) {
      int from = Math.max(splice.at(), end - OpenStory.MAX_EDIT_CHARACTERS);
      story.delete(from, end);
      end = from;
    }
    if (!splice.inserted().isEmpty()) {
      story.insert(splice.at(), splice.inserted());
    }
  }

  private static String readInput() throws IOException {
    byte[] bytes = System.in.readNBytes(MAX_INPUT_BYTES + 1);
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (text.codePointCount(0, text.length()) <= OpenStory.MAX_EDIT_CHARACTERS) {
        return text;
      }
    } catch (CharacterCodingException _) {
      // It may be only that reading stopped in the middle of a character.
    }
    throw new SetupException("the input must be UTF-8, of at most 4,000,000 characters");
  }

  private final class Refusals implements LaptopListener {
    @Override
    public void onRefused(String story, boolean retryable, String reason) {
      if (!retryable) {
        refusal = reason;
      }
    }

    @Override
    public void onDiskFailure(String reason) {
      refusal = "cannot keep the edits in " + state + ": " + reason;
    }
  }
}
