package org.quillhouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayCommandTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"automerge-paper", "seph-blog1", "sveltecomponent", "friendsforever"})
  void realTypingEndsAsItWasRecorded(String name) {
    Path traces = Path.of(System.getProperty("quillhouse.root"), "test-data/traces");
    assumeTrue(Files.exists(traces), "skipped, since there is no " + traces);

    EditingTrace trace = EditingTrace.read(traces.resolve(name + ".json.gz"));

    assertThat(trace.replay().text()).isEqualTo(trace.endContent());
  }

  @Test
  void eachTransactionIsTypedAgainstExactlyItsParents() throws IOException {
    int status =
        replay(
            """
            {"numAgents": 2, "txns": [
              {"agent": 0, "parents": [], "patches": [[0, 0, "😀b"]]},
              {"agent": 0, "parents": [0], "patches": [[0, 1, "xa"]]},
              {"agent": 1, "parents": [0], "patches": [[2, 0, "c"]]},
              {"agent": 1, "parents": [1, 2], "patches": [[0, 1, ""]]}]}
            """);

    assertThat(status).isZero();
    String abc = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assertThat(out.toString()).startsWith("{\"length\":3,\"sha256\":\"" + abc + "\",\"millis\":");
  }

  @Test
  void aSequentialTraceBeginsWithItsStartContent() throws IOException {
    replay("{\"startContent\": \"ac\", \"txns\": [{\"patches\": [[1, 0, \"b\"]]}]}");

    assertThat(out.toString()).startsWith("{\"length\":3,\"sha256\":\"ba7816bf");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not JSON",
        "{}",
        "{\"txns\": [{\"patches\": [[1, 0, \"x\"]]}]}",
        "{\"numAgents\": 1, \"txns\": [{\"parents\": [0], \"patches\": []}]}"
      })
  void aBadTraceGetsOneLineOfExplanation(String json) throws IOException {
    assertThat(replay(json)).isEqualTo(1);
    assertThat(out.toString()).isEmpty();
    assertThat(err.toString()).startsWith("quillhouse: cannot").hasLineCount(1);
  }

  private int replay(String json) throws IOException {
    Path file = folder.resolve("trace.json.gz");
    try (var gzip = new GZIPOutputStream(Files.newOutputStream(file))) {
      gzip.write(json.getBytes(UTF_8));
    }
    return Quillhouse.commandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute("replay", file.toString());
  }
}
