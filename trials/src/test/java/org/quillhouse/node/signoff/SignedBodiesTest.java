package org.quillhouse.node.signoff;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.LongBody;
import org.quillhouse.node.signoff.feed.SignedTextStore;
import org.quillhouse.node.signoff.item.NewsMl;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.signoff.item.SlicedForm;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;

/// The forms of an item that escaping makes far longer than its words.
class SignedBodiesTest {
  private final FakeWire wire = new FakeWire();

  @Test
  void aFormThatOutgrowsItsLoanIsSentInSlices() throws Exception {
    var heapBudget = new HeapBudget(16 << 20);
    String text = "&".repeat((int) heapBudget.mostTextBytes());
    var store = new SignedTextStore(wire.node());
    store.put("long", text);

    for (boolean isXml : List.of(true, false)) {
      try (var bodies =
          new SignedBodies(
              recordOf(text), store, _ -> Optional.empty(), heapBudget, new Semaphore(1))) {
        LongBody body =
            Objects.requireNonNull((isXml ? bodies.asNewsMl() : bodies.asHtml()).longBody());
        assertThat(body.slices()).allMatch(it -> it.length < 100_000);
        assertThat(joined(body.slices()).length)
            .isEqualTo(body.length())
            .isGreaterThan(5 * text.length());
      }
    }
  }

  @Test
  void slicesComeToTheSameAsTheWholeWhereverTheyAreCut() throws Exception {
    List<String> all = List.of("\n", "\r", "\uD83D\uDE00", "&", "x", "]]>", "\t", "<");
    for (int seed = 0; seed < 40; seed++) {
      List<String> some = all.subList(0, 1 + seed % all.size());
      String text =
          "\r\n".repeat(seed % 3 * 5_000)
              + new SplittableRandom(seed)
                  .ints(70_000, 0, some.size())
                  .mapToObj(some::get)
                  .collect(Collectors.joining());

      assertThat(joined(SlicedForm.html(text)))
          .as("seed %d", seed)
          .isEqualTo(Html.of(new FormattedText(text, List.of())).getBytes(UTF_8));
      assertThat(inNewsMl(text, "inlineData")).as("seed %d", seed).isEqualTo(text);
    }
  }

  @Test
  void aSluglineHasNoTabOrLineBreak() throws Exception {
    assertThat(inNewsMl("Words.", "slugline")).isEqualTo("A B C");
  }

  private static String inNewsMl(String text, String element) throws Exception {
    var xml = new ByteArrayInputStream(joined(NewsMl.of(recordOf(text), text)));
    return DocumentBuilderFactory.newDefaultInstance()
        .newDocumentBuilder()
        .parse(xml)
        .getElementsByTagName(element)
        .item(0)
        .getTextContent();
  }

  private static SignOffRecord recordOf(String text) {
    SignedText words =
        SignedText.plain("AA", 0, text.codePointCount(0, text.length()), SignedText.sha256Of(text));
    return new SignOffRecord(
        SignOffRecord.FORMAT,
        "id",
        "id",
        "long",
        "eve",
        FakeWire.NOON,
        SignOffKind.RELEASE,
        null,
        new SignOffRecord.Origin("id", FakeWire.NOON),
        1,
        words,
        new TreeMap<>(Map.of("slug", "A\tB\nC")),
        "",
        null,
        FakeWire.NOON,
        0);
  }

  private static byte[] joined(Iterable<byte[]> slices) {
    var whole = new ByteArrayOutputStream();
    slices.forEach(whole::writeBytes);
    return whole.toByteArray();
  }
}
