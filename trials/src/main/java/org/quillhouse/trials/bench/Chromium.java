package org.quillhouse.trials.bench;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import org.quillhouse.trials.cluster.Launcher;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A real browser with a new profile, worked by `web/bench/browser.ts`, which lists what it can be
/// asked. That script bounds each of its waits, and ends when its input does.
final class Chromium implements AutoCloseable {
  private final Process process;
  private final BufferedWriter requests;
  private final BufferedReader answers;

  Chromium() {
    var script = new ProcessBuilder(Launcher.root().resolve("web/run").toString(), "bench");
    process = Launcher.start(script.redirectError(Redirect.INHERIT));
    requests = process.outputWriter();
    answers = process.inputReader();
  }

  JsonNode ask(String request) {
    try {
      requests.write(request + "\n");
      requests.flush();
      String answer = answers.readLine();
      if (answer == null) {
        throw new BenchFailure("the browser stopped");
      }
      return JsonMapper.shared().readTree(answer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      requests.close();
      process.onExit().join();
    } catch (IOException _) {
      process.destroy();
    }
  }
}
