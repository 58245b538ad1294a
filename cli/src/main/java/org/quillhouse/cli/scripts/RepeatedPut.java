package org.quillhouse.cli.scripts;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Optional;
import org.quillhouse.cli.scripts.StoryTarget.Answer;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.http.HttpCaller;

/// Sends one PUT to one server after another, until it is answered or the command's time is up.
final class RepeatedPut {
  private static final int PAUSE_MILLIS = 250;
  private static final int LEAST_PATIENCE_MILLIS = 8_000;

  /// A slow line's.
  private static final int BYTES_PER_MILLI = 100;

  private final StoryTarget target;
  private final String path;
  private final byte[] file;
  private final Deadline deadline;
  private int failures;

  RepeatedPut(StoryTarget target, String path, byte[] file, Duration timeout) {
    this.target = target;
    this.path = path;
    this.file = file;
    deadline = new Deadline(target::trouble, timeout, "not known to be saved; run it again");
  }

  /// Gives the first answer with a status below 500. Every try has the same condition, by which a
  /// node knows a repeat.
  ///
  /// @param tag of the text to replace. With none, it is the text that the story has now.
  Answer send(Optional<String> tag) throws InterruptedException {
    Answer present = awaitServer();
    Optional<String> named = tag.or(present::tag);
    while (true) {
      Optional<Answer> answer = tryAt(present.server(), named);
      answer.filter(it -> it.status() != 200).ifPresent(it -> deadline.onRefused(it.detail()));
      if (answer.isPresent() && answer.get().status() < 500) {
        return answer.get();
      }
      failures++;
      deadline.pause(PAUSE_MILLIS);
      present = awaitServer();
    }
  }

  /// Whether a try got no verdict, and so may have been made.
  boolean mayHaveLanded() {
    return failures > 0;
  }

  /// The headers of the story's text, from a server that can read it.
  private Answer awaitServer() throws InterruptedException {
    for (deadline.pause(0); ; deadline.pause(PAUSE_MILLIS)) {
      Optional<Answer> answer = target.startingAt(failures).askForHeaders("text");
      if (answer.isPresent()) {
        return answer.get();
      }
    }
  }

  private Optional<Answer> tryAt(String server, Optional<String> tag) throws InterruptedException {
    long patienceMillis = LEAST_PATIENCE_MILLIS * (1L + failures) + file.length / BYTES_PER_MILLI;
    HttpRequest request =
        target
            .request(server, path)
            .timeout(Duration.ofMillis(patienceMillis))
            .header(tag.isPresent() ? "If-Match" : "If-None-Match", tag.orElse("*"))
            .PUT(BodyPublishers.ofByteArray(file))
            .build();
    try (var http = new HttpCaller(target.ca())) {
      HttpAnswer answer = deadline.await(http.send(request));
      return answer.status() == 0 ? Optional.empty() : Optional.of(Answer.of(server, answer));
    }
  }
}
