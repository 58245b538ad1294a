package org.quillhouse.trials.faults.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;
import org.quillhouse.trials.faults.history.Sha256;
import org.quillhouse.trials.faults.rig.RecordingClient;

/// A script that keeps one story up to date with `quillhouse put` or over HTTP, and repeats each
/// until it succeeds. Besides what faults do to them, a third of the command's tries are killed.
/// One thread calls it.
final class PutScript {
  private static final int KILL_WITHIN_MILLIS = 1500;
  private static final int STUCK_MILLIS = 120_000;

  private final RecordingClient client;
  private final String story;
  private final Path dir;
  private final Random random;
  private final List<String> words = new ArrayList<>();
  private int wordCount;
  private int httpPuts;

  PutScript(RecordingClient client, String story, Path dir, Random random) {
    this.client = client;
    this.story = story;
    this.dir = dir;
    this.random = random;
  }

  void putNext() {
    String text = nextText();
    while (client.turns().take(() -> put(text)).status() != 0) {
      client.recorder().sleep(0.2);
    }
    client.askWithRetries(CallKind.PUT_TEXT, story, RecordingClient.object());
  }

  /// Each try goes to any node. The tag is worked out and not read, so it fits only if each earlier
  /// PUT has landed exactly once.
  void putNextOverHttp() {
    var request = RecordingClient.object();
    if (httpPuts > 0) {
      request.put("tag", '"' + Sha256.of(String.join(" ", words)) + "-" + httpPuts + '"');
    }
    httpPuts++;
    request.put("text", nextText());
    while (client.ask(CallKind.HTTP_PUT, story, request).wasUnavailable()) {
      client.recorder().sleep(0.2);
    }
    client.askWithRetries(CallKind.PUT_TEXT, story, RecordingClient.object());
  }

  private String nextText() {
    // The edits of a try that failed could still turn up, and the next put would cover that up.
    client.ask(CallKind.PUT_TEXT, story, RecordingClient.object());
    for (int i = 0; i < 3; i++) {
      words.add(random.nextInt(words.size() + 1), "word" + wordCount++);
    }
    words.remove(random.nextInt(words.size()));
    return String.join(" ", words);
  }

  private Call put(String text) {
    Path input = dir.resolve("put.txt");
    try {
      Files.writeString(input, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> arguments =
        List.of("put", story, "--dir=" + client.cluster().dir(), "--timeout=4s");
    long sentMicros = client.recorder().nowMicros();
    Process process =
        Launcher.start(
            Launcher.quillhouse(List.of("-XX:TieredStopAtLevel=1"), arguments)
                .redirectInput(input.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(dir.resolve("put.log").toFile())));
    int lifeMillis = random.nextInt(3) == 0 ? random.nextInt(KILL_WITHIN_MILLIS) : STUCK_MILLIS;
    process.onExit().copy().completeOnTimeout(process, lifeMillis, TimeUnit.MILLISECONDS).join();
    Launcher.kill(process);
    var end = new Answer(process.exitValue(), "");
    return client.record(
        CallKind.PUT, "", story, RecordingClient.object().put("text", text), sentMicros, end);
  }
}
