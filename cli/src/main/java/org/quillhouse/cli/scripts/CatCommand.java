package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "cat", description = "Prints a story's saved text, with nothing added.")
public final class CatCommand implements Callable<Integer> {
  @Mixin TargetOptions options;

  @Override
  public Integer call() throws InterruptedException {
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
    System.out.writeBytes(answer.get().body().getBytes(UTF_8));
    return System.out.checkError() ? 1 : 0;
  }
}
