package org.quillhouse.cli;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.http.HttpCaller;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;

/// A few invented stories, so that a new cluster is not empty. `up` writes them as any script
/// would.
///
/// A file in the cluster's folder says that they are still due, so only a cluster that `up` made
/// gets them, and only once. An interrupted try is repeated, and replaces nothing but an empty
/// text.
final class ExampleStories {
  private static final String USER = "examples";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int TRIES = 10;
  private static final int RETRY_MILLIS = 200;

  private record Example(String id, String headline, String text) {}

  private static final List<Example> EXAMPLES =
      List.of(
          new Example(
              "example-ferry",
              "Ferry runs aground off Skerrow; all 212 aboard are safe",
              """
              SKERROW — A car ferry ran aground in fog early on Tuesday, and lifeboats brought all 212 people aboard ashore, the coastguard said.

              The Marten Isle struck a sandbank at 5:40 a.m., a mile short of the harbour. Two passengers were treated for bruises.

              “It was more of a sigh than a bang,” said Odile Varga, a lorry driver. “Then my tea slid off the table.”

              Tugs will try to free the ship on the evening tide.
              """),
          new Example(
              "example-election",
              "Live: Port Averil counts the votes for mayor",
              """
              22:00 Polls have closed. Officials put the turnout at 61 percent, the highest in twenty years.

              22:35 With 9 of 40 wards declared, Imke Tolland leads Bastian Oyelaran by 1,140 votes.

              23:10 The lead is down to 312 after the dockside wards. Both camps say that it is too close to call.

              23:25 A recount has been ordered in Ropewalk, where the two are 6 votes apart.
              """),
          new Example(
              "example-start-here",
              "Start here: four things to try",
              """
              The stories on this desk are invented. Change them as you like.

              1. Open the second link that “quillhouse up” printed, and this story in it. Put the two windows side by side, and type in both.

              2. Kill a server while you type: “kill -9 $(cat .quillhouse/n1.pid)”. The foot of the page names the server in use, and the top still says “Saved”.

              3. Stop the cluster with Ctrl-C, and change this sentence differently in each window. Run “quillhouse up” again. Both changes are kept, and Review marks the sentence.

              4. Open Wire, and sign this story off.
              """));

  private final ClusterFolder folder;
  private final Path due;

  ExampleStories(ClusterFolder folder) {
    this.folder = folder;
    due = folder.path().resolve("examples.due");
  }

  void markDue() throws IOException {
    Files.writeString(due, "");
  }

  /// A cluster that does not take them is still worth having, so that is only reported.
  void writeIfDue() throws IOException, InterruptedException {
    if (!Files.exists(due)) {
      return;
    }
    System.err.println("Writing " + EXAMPLES.size() + " example stories");
    String token =
        new Tokens(folder.secret(), InstantSource.system())
            .issue(USER, UserRole.REPORTER, Duration.ofHours(1));
    String stories = folder.clusterFile().nodes().getFirst().url() + "/api/stories/";
    String ca = folder.clusterFile().ca();
    try (var client = new HttpCaller(ca == null ? null : Path.of(ca))) {
      for (Example example : EXAMPLES) {
        String url = stories + example.id();
        if (!put(client, token, url + "/headline", example.headline())
            || !put(client, token, url + "/text", example.text())) {
          System.err.println("The cluster did not take them. The next `up` tries again.");
          return;
        }
      }
    }
    Files.delete(due);
  }

  private static boolean put(HttpCaller client, String token, String url, String text)
      throws InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(TIMEOUT)
            .header("Authorization", "Bearer " + token)
            .header("If-None-Match", "*")
            .PUT(BodyPublishers.ofString(text))
            .build();
    for (int tried = 0; tried < TRIES; tried++) {
      int status = client.call(request).status();
      if (status != 503) {
        return status == 200 || status == 412;
      }
      Thread.sleep(RETRY_MILLIS);
    }
    return false;
  }
}
