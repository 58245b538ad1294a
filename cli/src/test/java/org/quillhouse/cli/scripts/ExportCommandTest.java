package org.quillhouse.cli.scripts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.access.ListConfirmationRoutes;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.ninjs.NinjsWriter;
import org.quillhouse.node.ninjs.WholeStory;
import org.quillhouse.sync.SourceFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;

/// Against a stand-in for a node, which gives 503 for every story whose id begins with `stuck`.
@Timeout(60)
final class ExportCommandTest {
  private static final Object LONG = ninjsOf("x".repeat(4_000_000));
  private static final Object LONGEST = ninjsOf("x".repeat(4_000_001));

  @TempDir Path folder;

  private volatile Function<String, List<String>> lists = _ -> List.of();
  private volatile List<String> closed = List.of();
  private volatile boolean isPartialAfterwards;

  @Test
  void storiesThatKeepGetting503FailByThemselves() throws Exception {
    lists = _ -> Stream.concat(stuck(), Stream.of("weather")).toList();

    assertThat(export()).isEqualTo(1);
    assertThat(folder.resolve("weather.json")).exists();
  }

  @Test
  void aClusterThatServesNothingEndsTheCommand() {
    lists = _ -> stuck().toList();
    isPartialAfterwards = true;

    assertThatThrownBy(this::export).isInstanceOf(SetupException.class);
  }

  @Test
  void aClosedStoryThatNoListShowsFails() throws Exception {
    closed = List.of("inquiry");

    assertThat(export()).isEqualTo(1);
  }

  @Test
  void aStoryThatNoImportCouldTakeIsNotWritten() throws Exception {
    lists = _ -> List.of("long", "longest");

    assertThat(export()).isEqualTo(1);
    assertThat(folder.resolve("long.json")).exists();
    assertThat(folder.resolve("longest.json")).doesNotExist();
  }

  @Test
  void aStoryThatIsBroughtBackBetweenTwoListsIsWritten() throws Exception {
    var asked = new AtomicInteger();
    lists =
        query ->
            query.contains("spiked") == (asked.getAndIncrement() == 0)
                ? List.of("back")
                : List.of();

    assertThat(export()).isZero();
    assertThat(folder.resolve("back.json")).exists();
  }

  @Test
  void anEarlierExportOfAStoryThatIsNoLongerListedIsMovedAside() throws Exception {
    lists = _ -> List.of("weather", "inquiry");
    export();
    Files.writeString(folder.resolve("mine.json"), "{\"by\":\"Ana\"}");
    lists = _ -> List.of("weather");

    assertThat(export()).isZero();
    assertThat(folder.toFile().list()).containsOnly("weather.json", "mine.json", "left-over");
    assertThat(folder.resolve("left-over/inquiry.json")).exists();
  }

  private static Stream<String> stuck() {
    return IntStream.range(0, 20).mapToObj(it -> "stuck" + it);
  }

  private int export() throws IOException, InterruptedException {
    var address = new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0);
    HttpServer node = HttpServer.create(address, 0, "/", this::answer);
    node.start();
    try {
      List<String> servers = List.of("http://127.0.0.1:" + node.getAddress().getPort());
      var command = new ExportCommand();
      command.folder = folder;
      command.options = new ServerOptions();
      command.options.timeout = Duration.ofSeconds(3);
      return command.exportFrom(StoryTarget.at(servers, null, "", "token"));
    } finally {
      node.stop(0);
    }
  }

  private void answer(HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    String query = String.valueOf(call.getRequestURI().getQuery());
    Object answer;
    if (path.equals(ListConfirmationRoutes.WAITING)) {
      answer = new ListConfirmationRoutes.OnDisk(1, List.of(0), closed);
    } else if (path.equals("/api/stories")) {
      List<?> stories = lists.apply(query).stream().map(it -> Map.of("id", it)).toList();
      answer =
          Map.of("stories", stories, "partial", isPartialAfterwards && query.equals("limit=1"));
    } else {
      answer =
          path.endsWith("/long") ? LONG : path.endsWith("/longest") ? LONGEST : ninjsOf("Rain");
    }
    try (call) {
      byte[] body = Json.MAPPER.writeValueAsString(answer).getBytes(UTF_8);
      call.sendResponseHeaders(path.contains("/stuck") ? 503 : 200, body.length);
      call.getResponseBody().write(body);
    }
  }

  private static Object ninjsOf(String text) {
    var body = new FormattedText(text, List.of());
    var fields = new TreeMap<>(Map.of(SourceFields.URI, "urn:quillhouse:any"));
    return NinjsWriter.write(
        new WholeStory(body, fields, new TreeMap<>(), StoryState.DRAFT, Optional.empty(), false),
        Html.of(body));
  }
}
