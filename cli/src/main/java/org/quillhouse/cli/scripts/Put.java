package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Fleet;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.laptop.TokenUser;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.OpenStory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// Makes a story's text equal to the input, and can be repeated however the last try ended.
///
/// Comparing is not enough for that. A try that was cut off may have left its edits on one home,
/// where the next try does not see them, and both would be saved in the end. So this is a laptop
/// that does as its [Attempt] says.
@Command(name = "put", description = "Makes a story's text equal to stdin. Safe to repeat.")
public final class Put implements Callable<Integer> {
  private static final int MAX_INPUT_BYTES = 4 * OpenStory.MAX_EDIT_CHARACTERS;

  @Mixin TargetOptions options;

  private volatile @Nullable String refusal;

  @Override
  public Integer call() throws InterruptedException, IOException {
    Target target = options.target();
    String user = TokenUser.of(target.options().token());
    var attempt = new Attempt(user, readInput(), new SecureRandom(), InstantSource.system());
    var deadline = new Deadline(options.timeout, "not known to be saved; run it again");
    Path folder = Scratch.folder();
    try (Fleet fleet = target.newFleet()) {
      Laptop laptop = deadline.await(fleet.start(folder, target.options(), new Refusals()));
      Story story = deadline.await(laptop.open(target.story()));
      while (true) {
        awaitSettled(story, target, deadline);
        // Connecting again is how a laptop makes a fresh read.
        laptop.offline();
        switch (story.read(attempt::next)) {
          case Attempt.LookAgain _ -> {}
          case Attempt.Write write -> write.values().forEach(it -> story.setField(Turns.FIELD, it));
          case Attempt.Send send -> story.take(send.edits());
          case Attempt.Done done -> {
            System.err.println(done.changed() ? "Saved." : "Unchanged.");
            return 0;
          }
        }
        laptop.online();
      }
    }
  }

  /// Waits until the story is up to date, and none of this laptop's edits is unsaved.
  private void awaitSettled(Story story, Target target, Deadline deadline)
      throws InterruptedException {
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
      refusal = "cannot write a temporary file: " + reason;
    }
  }
}
