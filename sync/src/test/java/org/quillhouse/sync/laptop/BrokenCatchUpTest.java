package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// The cases that `broken-catch-up.test.ts` runs in the browser's laptop.
class BrokenCatchUpTest {
  private static final Author BEN = new Author("ben", 1);
  private static final int PAGE_EDITS = 4_000;

  private final LaptopFixture fixture = new LaptopFixture(1);

  static List<Arguments> cases() throws IOException {
    Path root = Path.of(System.getProperty("quillhouse.root"));
    return Files.readAllLines(root.resolve("sync/src/test/resources/golden/broken-catch-ups.txt"))
        .stream()
        .filter(line -> !line.startsWith("#"))
        .map(line -> Arguments.of((Object[]) line.strip().split(" +")))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void pagesGetThroughALineThatKeepsBreaking(
      int pageCount, int pageMillis, int connectionMillis, int mergeMillis, int connections) {
    fixture.backgroundMillis = mergeMillis;
    LaptopMachine laptop = fixture.start(true);
    OpenStory story = fixture.open(laptop, "budget");
    story.watch((_, _, _) -> {});
    var bens = new Replica();
    List<byte[]> pages =
        Stream.generate(() ->
                Batch.pack(
                    Stream.<Edit>generate(() -> bens.insert(BEN, 0, "b", 0))
                        .limit(PAGE_EDITS)
                        .toList()))
            .limit(pageCount)
            .toList();

    for (int call = 0; call < connections; call++) {
      laptop.online();
      serve(fixture.calls.getLast(), pages, connectionMillis, pageMillis);
      laptop.offline();
    }

    assertThat(story.replica().length()).isEqualTo(pageCount * PAGE_EDITS);
  }

  /// Sends the pages that the connection's Open lacks.
  private void serve(Call node, List<byte[]> pages, int millis, int pageMillis) {
    node.welcome();
    Request.Open open =
        node.heard.stream()
            .filter(Request.Open.class::isInstance)
            .map(Request.Open.class::cast)
            .findFirst()
            .orElseThrow();
    int next = open.version().count(BEN) / PAGE_EDITS;
    for (int passed = 0; passed < millis; passed += pageMillis, next++) {
      if (next < pages.size()) {
        node.say(new Reply.Chunk(open.subscriptionId(), 1, false, pages.get(next), List.of()));
      } else if (next == pages.size()) {
        node.say(new Reply.Live(open.subscriptionId(), List.of()));
      }
      node.answerPing();
      fixture.pass(pageMillis);
    }
  }
}
