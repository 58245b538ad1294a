package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "cat", description = "Prints a story's saved text, with nothing added.")
public final class CatCommand implements Callable<Integer> {
  @Mixin TargetOptions options;

  @Option(
      names = "--save-tag",
      paramLabel = "FILE",
      description = "Writes the text's tag to FILE, for `put --if-match`.")
  @Nullable Path tagFile;

  @Override
  public Integer call() throws InterruptedException, IOException {
    StoryTarget target = options.target();
    var deadline =
        new Deadline(
            target::trouble, options.timeout, "no node could give the story's text in time");
    Optional<StoryTarget.Answer> answer = target.ask("text");
    while (answer.isEmpty()) {
      deadline.pause(1000);
      answer = target.ask("text");
    }
    if (answer.get().status() != 200) {
      throw answer.get().asFailure();
    }
    if (tagFile != null) {
      Files.writeString(tagFile, answer.get().tag().orElse("") + "\n");
    }
    System.out.writeBytes(answer.get().body().getBytes(UTF_8));
    return System.out.checkError() ? 1 : 0;
  }
}
