package org.quillhouse.trials;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Formatter;
import org.quillhouse.text.format.Html;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Style;
import org.quillhouse.text.history.Version;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Java replicas for the editor's differential fuzzer to drive, one for each author.
///
/// Each line of stdin is a JSON request, and gets a line with the `batch` of edits that it made or
/// asked for, in hex, and the replica's `texts`, `slug` and `html` afterwards. The last is of the
/// whole body, and of its middle third.
@Command(name = "twin", hidden = true)
public final class DifferentialCommand implements Callable<Integer> {
  private static final HexFormat HEX = HexFormat.of();

  private final Map<Author, Replica> replicas = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      JsonNode request = JsonMapper.shared().readTree(line);
      long nonce = HexFormat.fromHexDigitsToLong(request.get("nonce").stringValue());
      var author = new Author(request.get("user").stringValue(), nonce);
      Replica replica = replicas.computeIfAbsent(author, _ -> new Replica());
      String batch = HEX.formatHex(perform(request, author, replica));
      String slug = replica.history().fields().getOrDefault("slug", "");
      List<String> texts = Stream.of(Section.values()).map(replica::text).toList();
      FormattedText body = FormattedText.of(TextSnapshot.of(replica.history()));
      List<String> html =
          List.of(
              Html.of(body),
              Html.of(body, replica.length() / 3, 2 * replica.length() / 3, _ -> {}));
      Map<String, Object> reply =
          Map.of("batch", batch, "texts", texts, "slug", slug, "html", html);
      System.out.writeBytes((JsonMapper.shared().writeValueAsString(reply) + "\n").getBytes(UTF_8));
      System.out.flush();
    }
    return 0;
  }

  private byte[] perform(JsonNode request, Author author, Replica replica) {
    long seconds = request.path("seconds").asLong(0);
    String text = request.path("text").asString("");
    byte[] bytes = HEX.parseHex(request.path("bytes").asString(""));
    var section =
        Section.valueOf(request.path("section").asString("body").toUpperCase(Locale.ROOT));
    List<? extends Edit> edits =
        switch (request.get("does").stringValue()) {
          case "insert" ->
              List.of(replica.insert(author, section, number(request, "at"), text, seconds));
          case "delete" ->
              replica.delete(
                  author, section, number(request, "from"), number(request, "to"), seconds);
          case "replace" -> {
            Version before = replica.history().version();
            int from = number(request, "from");
            int to = number(request, "to");
            replica.beginTransaction(to - from + text.codePointCount(0, text.length()));
            replica.delete(author, section, from, to, seconds);
            replica.insert(author, section, from, text, seconds);
            yield replica.history().lacking(before, Integer.MAX_VALUE);
          }
          case "set" -> List.of(replica.setField(author, "slug", text, seconds));
          case "format" -> {
            Style style = Style.named(request.get("style").stringValue()).orElseThrow();
            var change =
                new Restyle(
                    number(request, "from"),
                    number(request, "to"),
                    style,
                    text.isEmpty() ? null : text);
            yield List.of(new Formatter(replica, author, seconds).mark(change));
          }
          case "forge" -> List.of(replica.setField(author, Mark.FIELD, text, seconds));
          case "give" -> {
            Version have = Version.read(new ByteReader(bytes));
            yield replica.history().lacking(have, number(request, "maxWeight"));
          }
          case "take" -> {
            Batch.decode(bytes, Integer.MAX_VALUE).forEach(replica::apply);
            yield List.of();
          }
          case "forget" -> {
            replicas.clear();
            yield List.of();
          }
          default -> throw new IllegalArgumentException("an unknown request: " + request);
        };
    return Batch.pack(edits);
  }

  private static int number(JsonNode request, String name) {
    return request.get(name).intValue();
  }
}
