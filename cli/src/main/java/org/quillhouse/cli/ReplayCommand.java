package org.quillhouse.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.config.TextHash;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "replay",
    description = "Replays an editing trace, and prints the text's length and hash and the time.")
final class ReplayCommand implements Callable<Integer> {
  record Result(int length, String sha256, long millis) {}

  @Parameters(paramLabel = "TRACE.json.gz", description = "A sequential or concurrent trace.")
  Path file;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    EditingTrace trace = EditingTrace.read(file);
    long startNanos = System.nanoTime();
    String text;
    try {
      text = trace.replay().text();
    } catch (IllegalArgumentException e) {
      throw new SetupException("cannot replay " + file.getFileName(), e);
    }
    long millis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    var result = new Result(text.codePointCount(0, text.length()), TextHash.sha256(text), millis);
    spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(result));
    return 0;
  }
}
