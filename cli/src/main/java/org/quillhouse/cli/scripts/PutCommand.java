package org.quillhouse.cli.scripts;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.laptop.TokenUser;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.put.PutAttempt;
import org.quillhouse.node.put.TextFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// Makes a story's text equal to the input, and can be repeated however the last try ended.
///
/// A diff alone is not idempotent. An interrupted try may have left its edits on one home, where
/// the next try does not see them, and both would be saved in the end. So the command runs a laptop
/// that takes the steps which [PutAttempt] chooses.
@Command(name = "put", description = "Makes a story's text equal to stdin. Safe to repeat.")
public final class PutCommand implements Callable<Integer> {
  private static final int PAUSE_MILLIS = 250;

  @Mixin TargetOptions options;

  /// Lets a script empty a story. It is off because a command that fails before a pipe also gives
  /// no input, and would wipe the story. Turn it on only when emptying is meant. There is no gain
  /// to measure. journal/decisions/backup.md describes `put`, but not this switch.
  @Option(names = "--allow-empty", description = "Takes empty input, and empties the story.")
  boolean allowEmpty;

  @Override
  public Integer call() throws InterruptedException, IOException {
    StoryTarget target = options.target();
    String user = TokenUser.of(target.options().token());
    String input = readInput();
    if (input.isBlank() && !allowEmpty) {
      throw new SetupException(
          "the input is empty, so nothing was changed; --allow-empty empties the story");
    }
    var attempt = new PutAttempt(user, input, new SecureRandom(), InstantSource.system());
    try (var script = new ScriptLaptop(target, options.timeout)) {
      Laptop laptop = script.laptop();
      Story story = script.story();
      attempt.arriveNow();
      while (true) {
        script.awaitSettled();
        // Connecting again is how a laptop makes a fresh read.
        laptop.offline();
        switch (story.read(attempt::next)) {
          case PutAttempt.LookAgain _ -> {}
          case PutAttempt.Write write ->
              write.values().forEach(it -> story.setField(PutAttempt.FIELD, it));
          case PutAttempt.Send send -> story.take(send.edits());
          case PutAttempt.Wait _ -> Thread.sleep(PAUSE_MILLIS);
          // Whoever ran the command is still waiting for it, and so still wants this text.
          case PutAttempt.Overtaken _ -> attempt.arriveNow();
          case PutAttempt.Conflict _ -> throw new IllegalStateException("it has no precondition");
          case PutAttempt.Done done -> {
            System.err.println(done.changed() ? "Saved." : "Unchanged.");
            return 0;
          }
        }
        laptop.online();
      }
    }
  }

  private static String readInput() throws IOException {
    try {
      return TextFile.read(System.in.readNBytes(TextFile.MAX_BYTES + 1));
    } catch (HttpProblem refusal) {
      throw new SetupException(refusal.detail());
    }
  }
}
