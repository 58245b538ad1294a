package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.Launcher.Result;
import org.quillhouse.trials.cluster.LocalCluster;

/// `cat`, `put` and `tail`, and what commands say of a mistake.
@Timeout(300)
class ScriptsTest {
  private static final LocalCluster cluster = LocalCluster.brief(3).start();

  @TempDir Path scratch;

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void whatIsPutIsReadAndFollowed() throws IOException {
    put("verdict", "The jury 😀 is out.\n", "ana", "reporter").orThrow();
    Process tail = Launcher.start(command("tail", "verdict", "--dir", cluster.dir().toString()));
    try (BufferedReader lines = tail.inputReader(UTF_8)) {
      assertThat(lines.readLine())
          .isEqualTo("{\"at\":0,\"deleted\":0,\"inserted\":\"The jury 😀 is out.\\n\"}");

      put("verdict", "The jury 😀 is back.\n", "ana", "reporter").orThrow();

      assertThat(lines.readLine()).isEqualTo("{\"at\":14,\"deleted\":3,\"inserted\":\"back\"}");
    } finally {
      tail.toHandle().destroy();
    }
    assertThat(put("verdict", "The jury 😀 is back.\n", "ana", "reporter").stderr())
        .contains("Unchanged");
    assertThat(cat("verdict").orThrow()).isEqualTo("The jury 😀 is back.\n");
  }

  @Test
  void aRepeatOfATryThatWasRefusedMakesTheChangeOnce() throws IOException {
    Result refused = put("flash", "Guilty.", "ben", "reader");
    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.stderr()).contains("needs the role reporter");
    assertThat(cat("flash")).isEqualTo(new Result(1, "", "quillhouse: There is no such story.\n"));

    Result repeat = put("flash", "Guilty.", "ben", "reporter");

    assertThat(repeat).isEqualTo(new Result(0, "", "Saved.\n"));
    assertThat(cat("flash").orThrow()).isEqualTo("Guilty.");
  }

  @Test
  void thePutsOfOneTextThroughEveryNodeAtOnceMakeItsChangeOnce() throws IOException {
    // Long enough for its plan to take several parts.
    String words = new Random(1).ints(20_000).mapToObj(Integer::toString).collect(joining(" "));
    put("tally", "Declared: none.", "cy", "reporter").orThrow();
    var puts = new ArrayList<ProcessBuilder>();
    for (String url : cluster.urls()) {
      puts.add(put(url, "tally", "Declared: " + words + ".", "cy", "reporter"));
      puts.add(put(url, "tally", "Declared: " + words + ".", "cy", "reporter"));
    }

    puts.stream()
        .map(put -> supplyAsync(() -> Launcher.run(put), Thread::startVirtualThread))
        .toList()
        .forEach(result -> result.join().orThrow());

    assertThat(cat("tally").orThrow().equals("Declared: " + words + ".")).isTrue();
  }

  @Test
  void whatOthersWroteIsReplacedOnlyByItsTagOrOnPurpose() throws IOException {
    put("shared", "He is not guilty.", "ana", "reporter").orThrow();
    Path tagFile = scratch.resolve("tag");
    Launcher.run("cat", "shared", "--dir=" + cluster.dir(), "--save-tag=" + tagFile).orThrow();
    String ifMatch = "--if-match=" + Files.readString(tagFile).strip();

    Result refused = put("shared", "He is guilty.", "robot", "reporter");

    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.stderr()).contains("others have written", "--overwrite");
    putAsRobot("He is not guilty. Ends.", ifMatch).orThrow();
    assertThat(putAsRobot("He is guilty.", ifMatch).status()).isEqualTo(1);
    assertThat(cat("shared").orThrow()).isEqualTo("He is not guilty. Ends.");
    var anas = cluster.putOver(cluster.node("n1"), "/api/stories/shared/text", "Spiked.");
    assertThat(cluster.send(anas, cluster.token("ana", "reporter")).join().status()).isEqualTo(200);
    putAsRobot("Acquitted.", "--overwrite").orThrow();
    assertThat(cat("shared").orThrow()).isEqualTo("Acquitted.");
  }

  private Result putAsRobot(String text, String option) throws IOException {
    ProcessBuilder put = put(cluster.urls().getFirst(), "shared", text, "robot", "reporter");
    put.command().add(option);
    return Launcher.run(put);
  }

  @Test
  void emptyInputEmptiesAStoryOnlyIfThatIsAskedFor() throws IOException {
    put("kept", "Guilty.", "ana", "reporter").orThrow();

    Result refused = put("kept", "", "ana", "reporter");

    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.stderr()).contains("the input is empty");
    assertThat(put("kept", "\uFEFF", "ana", "reporter").stderr()).contains("the input is empty");
    assertThat(cat("kept").orThrow()).isEqualTo("Guilty.");
    ProcessBuilder meant = put(cluster.urls().getFirst(), "kept", "", "ana", "reporter");
    meant.command().add("--allow-empty");
    Launcher.run(meant).orThrow();
    assertThat(cat("kept").orThrow()).isEmpty();
  }

  @Test
  void aServerThatCannotBeReachedIsNamedWithTheReason() throws IOException {
    String https = cluster.urls().getFirst().replace("http:", "https:");
    ProcessBuilder refused = put("http://127.0.0.1:1", "any", "Text", "ana", "reporter");
    refused.command().add("--timeout=4s");

    assertThat(Launcher.run(refused).stderr()).contains("127.0.0.1:1 refused the connection");
    assertThat(Launcher.run(put(https, "any", "Text", "ana", "reporter")).stderr())
        .contains(https + " does not speak TLS");
  }

  @Test
  void revokingAMistypedNameFails() {
    String dir = cluster.dir().toString();
    Launcher.run("token", "--dir", dir, "--user", "mallory", "--role", "editor").orThrow();

    Result mistyped = Launcher.run("revoke", "malory", "--dir", dir);

    assertThat(mistyped.status()).isEqualTo(1);
    assertThat(mistyped.stdout()).isEmpty();
    assertThat(mistyped.stderr()).contains("no token for malory");
    assertThat(Launcher.run("revoke", "mallory", "--dir", dir).orThrow()).contains("are void");
  }

  private Result put(String story, String text, String user, String role) throws IOException {
    return Launcher.run(put(cluster.urls().getFirst(), story, text, user, role));
  }

  private ProcessBuilder put(String url, String story, String text, String user, String role)
      throws IOException {
    var put = command("put", story, "--server", url);
    put.environment().put("QUILLHOUSE_TOKEN", cluster.token(user, role));
    return put.redirectInput(Files.writeString(scratch.resolve("in"), text).toFile());
  }

  private static Result cat(String story) {
    return Launcher.run("cat", story, "--dir", cluster.dir().toString());
  }

  private static ProcessBuilder command(String... arguments) {
    return Launcher.quillhouse(List.of(Launcher.QUICK_START), List.of(arguments));
  }

  @Test
  void putTakesNoNewTagAfterATryThatGotNoVerdict() throws IOException {
    var verdicts = new ConcurrentLinkedQueue<>(List.of(503, 412, 200));
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("ETag", "\"" + verdicts.size() + "\"");
          exchange.sendResponseHeaders(
              exchange.getRequestMethod().equals("PUT") ? verdicts.remove() : 200, -1);
          exchange.close();
        });
    node.start();
    try {
      ProcessBuilder put =
          command("put", "toll", "--server", "http://127.0.0.1:" + node.getAddress().getPort());
      put.environment().put("QUILLHOUSE_TOKEN", cluster.token("robot", "reporter"));
      put.redirectInput(Files.writeString(scratch.resolve("toll"), "Dead: 13").toFile());

      assertThat(Launcher.start(put).onExit().join().exitValue()).isEqualTo(1);
      assertThat(verdicts).containsExactly(200);
    } finally {
      node.stop(0);
    }
  }
}
