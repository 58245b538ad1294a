package org.quillhouse.cli.scripts;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.put.TextFile;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// Makes a story's text equal to the input, by HTTP's PUT, and can be repeated however the last try
/// ended. Unless it is told otherwise, it replaces only what its own user wrote.
@Command(name = "put", description = "Makes a story's text equal to stdin. Safe to repeat.")
public final class PutCommand implements Callable<Integer> {
  @Mixin TargetOptions options;

  /// Lets a script empty a story. It is off because a command that fails before a pipe also gives
  /// no input, and would wipe the story. Turn it on only when emptying is meant. There is no gain
  /// to measure. journal/decisions/backup.md describes `put`, but not this switch.
  @Option(names = "--allow-empty", description = "Takes empty input, and empties the story.")
  boolean allowEmpty;

  @ArgGroup OthersWords othersWords = new OthersWords();

  static final class OthersWords {
    /// Lets a script replace what colleagues wrote. It is off because that takes a saved correction
    /// away unread. Turn it on only if the input is the sole authority for the story. See
    /// journal/decisions/script-writes.md.
    @Option(names = "--overwrite", description = "Also replaces what others have written.")
    boolean overwrite;

    @Option(
        names = "--if-match",
        paramLabel = "TAG",
        description = "Replaces the text with this tag, whoever wrote it, and no other.")
    @Nullable String tag;
  }

  @Override
  public Integer call() throws InterruptedException, IOException {
    StoryTarget target = options.target();
    Optional<String> tag = Optional.ofNullable(othersWords.tag).map(this::quoted);
    boolean onlyOwn = tag.isEmpty() && !othersWords.overwrite;
    String path = "text?allow-empty=" + allowEmpty + "&only-own=" + onlyOwn;
    var put = new RepeatedPut(target, path, readInput(), options.timeout);
    StoryTarget.Answer answer;
    do {
      answer = put.send(tag);
      // With a new tag it would be a new write, which could be made as well as the first.
    } while (answer.status() == 412 && tag.isEmpty() && !put.mayHaveLanded());
    if (answer.status() == 412 && put.mayHaveLanded()) {
      throw new SetupException(
          "a try got no answer, and the text has changed since; look at the story before you run it again");
    } else if (answer.status() == 409) {
      throw new SetupException(
          "others have written in this story, so nothing was changed; take in their words with"
              + " `cat --save-tag` and put with --if-match, or drop them with --overwrite");
    } else if (answer.status() != 200) {
      throw answer.asFailure();
    }
    boolean changed = Json.MAPPER.readTree(answer.body()).path("changed").asBoolean();
    System.err.println(changed ? "Saved." : "Unchanged.");
    return 0;
  }

  /// A shell takes the quotation marks off a tag that is pasted.
  private String quoted(String given) {
    String tag = given.strip().replace("\"", "");
    options.require(tag.matches("\\p{Graph}+"), "--if-match takes a tag from `cat --save-tag`");
    return '"' + tag + '"';
  }

  /// A node would refuse the same files, but only once they had been sent.
  private byte[] readInput() throws IOException {
    byte[] file = System.in.readNBytes(TextFile.MAX_BYTES + 1);
    try {
      if (TextFile.read(file).isBlank() && !allowEmpty) {
        throw new SetupException(
            "the input is empty, so nothing was changed; --allow-empty empties the story");
      }
      return file;
    } catch (HttpProblem refusal) {
      throw new SetupException(refusal.detail());
    }
  }
}
