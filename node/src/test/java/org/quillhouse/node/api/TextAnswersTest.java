package org.quillhouse.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.LongBody;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;

class TextAnswersTest {
  private static final int HEAP_BYTES = 4 << 20;
  private static final String LINE = "\"Not\\guilty\",\t\u0001é 東京 😀\n";

  private final HeapBudget heap = new HeapBudget(HEAP_BYTES);
  private final TextAnswers answers = new TextAnswers(heap);

  @Test
  void aTextIsTheSameWholeAndInSlices() {
    for (String text : new String[] {"", LINE, LINE.repeat(5_000), LINE.repeat(20_000)}) {
      ApiResponse plain =
          answers.plain("ana", storyOf(text), Section.BODY).tagged(new WriteCount(0, 0));
      ApiResponse json =
          answers.json("ana", Map.of("version", "AA"), storyOf(text).pieces(Section.BODY));

      assertThat(plain.longBody() != null).isEqualTo(text.length() > HEAP_BYTES / 16);
      assertThat(bodyOf(plain)).isEqualTo(text);
      assertThat(plain.headers()).containsEntry("ETag", '"' + TextHash.sha256(text) + "-0\"");
      assertThat(Json.MAPPER.readTree(bodyOf(json)))
          .isEqualTo(Json.MAPPER.valueToTree(Map.of("version", "AA", "text", text)));
    }
  }

  @Test
  void aSlowReaderKeepsOnlyOneStoryInMemoryAndItIsCounted() {
    LongBody body =
        requireNonNull(
            answers.plain("ana", storyOf(LINE.repeat(20_000)), Section.BODY).answer().longBody());

    Runnable release = body.tryHold().get().orElseThrow();
    assertThat(body.tryHold().get()).isEmpty();
    assertThat(heap.tryBorrow(HEAP_BYTES / 2)).isFalse();

    release.run();
    assertThat(heap.tryBorrow(HEAP_BYTES / 4 * 3)).isTrue();
    assertThat(body.tryHold().get()).isEmpty();
    heap.giveBack(HEAP_BYTES / 4 * 3);
    assertThat(body.tryHold().get()).isPresent();
  }

  @Test
  void oneSlowReaderKeepsNobodyElseOutButTwoDo() {
    TextSnapshot text = storyOf("x".repeat(HEAP_BYTES / 16 + 1));
    Runnable release = tryHold("slow", text).orElseThrow();

    assertThat(tryHold("slow", text)).isEmpty();
    assertThat(tryHold("ana", text)).isPresent();
    assertThat(tryHold("ben", text)).isEmpty();
    release.run();
    assertThat(tryHold("ben", text)).isPresent();
  }

  private Optional<Runnable> tryHold(String user, TextSnapshot text) {
    return requireNonNull(answers.plain(user, text, Section.BODY).answer().longBody())
        .tryHold()
        .get();
  }

  private static TextSnapshot storyOf(String text) {
    var story = new Replica();
    if (!text.isEmpty()) {
      story.insert(new Author("ana", 1), 0, text, 0);
    }
    return TextSnapshot.of(story.history());
  }

  private static String bodyOf(ApiResponse answer) {
    var out = new ByteArrayOutputStream();
    out.writeBytes(answer.body());
    LongBody body = answer.longBody();
    if (body != null) {
      body.slices().forEach(out::writeBytes);
      assertThat(body.length()).isEqualTo(out.size());
    }
    return out.toString(UTF_8);
  }
}
