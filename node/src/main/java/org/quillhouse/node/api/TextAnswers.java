package org.quillhouse.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.LongBody;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.history.TextPieces;

/// Makes HTTP answers of a story's text. A text can take more bytes than its story does, so a long
/// one is not copied, but sent from the story's own characters. Any thread may call this.
public final class TextAnswers {
  /// A slow reader keeps a whole story in memory, so more would crowd out everybody else's work.
  private static final int MAX_LONG_READERS = 2;

  private static final int SLICE_BYTES = 64 << 10;

  private final HeapBudget heapBudget;

  /// Who is being sent a long text, and how large its story is. Nobody may have two, or could keep
  /// all others out.
  private final Map<String, Long> longReaders = new HashMap<>();

  TextAnswers(HeapBudget heapBudget) {
    this.heapBudget = heapBudget;
  }

  /// An answer that still lacks its tag, and what that is made of.
  record Untagged(ApiResponse answer, String sha256, List<Edit.Field> fieldChanges) {
    ApiResponse tagged(WriteCount count) {
      return answer.with("ETag", count.tag(sha256));
    }
  }

  Untagged plain(String user, TextSnapshot story, Section section) {
    TextPieces text = story.pieces(section);
    ApiResponse answer = of(user, ApiResponse.TEXT, text, text::utf8Slices, text.utf8Length());
    Iterable<byte[]> utf8 = answer.longBody() == null ? List.of(answer.body()) : text::utf8Slices;
    return new Untagged(answer, TextHash.sha256(utf8), story.fieldChanges());
  }

  ApiResponse html(String user, TextSnapshot story) {
    byte[] html = StoryHtml.whole(story, heapBudget.mostTextBytes());
    if (html.length <= LongBody.MAX_WHOLE_BYTES) {
      return ApiResponse.of(ApiResponse.HTML, html).inert();
    }
    Iterable<byte[]> slices =
        () ->
            IntStream.iterate(0, it -> it < html.length, it -> it + SLICE_BYTES)
                .mapToObj(
                    it -> Arrays.copyOfRange(html, it, Math.min(html.length, it + SLICE_BYTES)))
                .iterator();
    var body =
        new LongBody(
            html.length, slices, () -> tryHold(user, html.length, it -> it.tryGrowTo(html.length)));
    return ApiResponse.of(ApiResponse.HTML, body).inert();
  }

  /// @param body that of `story`
  public String htmlOf(TextSnapshot story, FormattedText body) {
    return StoryHtml.write(story, body, 0, Integer.MAX_VALUE, heapBudget.mostTextBytes());
  }

  /// The JSON object `others`, which must have a member, with one more that is named `text`.
  public ApiResponse json(String user, Object others, TextPieces text) {
    String closed = Json.MAPPER.writeValueAsString(others);
    byte[] opening = (closed.substring(0, closed.length() - 1) + ",\"text\":\"").getBytes(UTF_8);
    Iterable<byte[]> slices = () -> new JsonSlices(opening, text.utf8Slices());
    long length = 0;
    for (byte[] slice : slices) {
      length += slice.length;
    }
    return of(user, ApiResponse.JSON, text, slices, length);
  }

  private ApiResponse of(
      String user, String type, TextPieces text, Iterable<byte[]> slices, long length) {
    if (length > Math.min(LongBody.MAX_WHOLE_BYTES, heapBudget.mostTextBytes())) {
      return ApiResponse.of(type, new LongBody(length, slices, () -> tryHold(user, text)));
    }
    text.reserve(length);
    var whole = ByteBuffer.allocate((int) length);
    slices.forEach(whole::put);
    return ApiResponse.of(type, whole.array());
  }

  private Optional<Runnable> tryHold(String user, TextPieces text) {
    long keptBytes = text.keptBytes();
    return tryHold(
        user,
        keptBytes,
        it -> it.tryKeep(text.frozenLogs(), keptBytes) && it.tryGrowTo(text.piecesBytes()));
  }

  private synchronized Optional<Runnable> tryHold(
      String user, long keptBytes, Predicate<HeapLoan> tryBorrow) {
    long othersBytes = longReaders.values().stream().mapToLong(Long::longValue).sum();
    var loan = new HeapLoan(heapBudget);
    if (longReaders.size() == MAX_LONG_READERS
        || longReaders.containsKey(user)
        || othersBytes + keptBytes > heapBudget.mostSlowlyReadBytes()
        || !tryBorrow.test(loan)) {
      loan.close();
      return Optional.empty();
    }
    longReaders.put(user, keptBytes);
    return Optional.of(() -> release(user, loan));
  }

  private synchronized void release(String user, HeapLoan loan) {
    loan.close();
    longReaders.remove(user);
  }

  private static final class JsonSlices implements Iterator<byte[]> {
    private final Iterator<byte[]> opening;
    private final Iterator<byte[]> utf8;
    private final Iterator<byte[]> closing = List.of("\"}".getBytes(UTF_8)).iterator();

    JsonSlices(byte[] opening, Iterator<byte[]> utf8) {
      this.opening = List.of(opening).iterator();
      this.utf8 = utf8;
    }

    @Override
    public boolean hasNext() {
      return closing.hasNext();
    }

    @Override
    public byte[] next() {
      if (opening.hasNext()) {
        return opening.next();
      } else if (!utf8.hasNext()) {
        return closing.next();
      }
      byte[] quoted = Json.MAPPER.writeValueAsBytes(new String(utf8.next(), UTF_8));
      return Arrays.copyOfRange(quoted, 1, quoted.length - 1);
    }
  }
}
