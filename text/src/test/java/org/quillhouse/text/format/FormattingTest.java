package org.quillhouse.text.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.text.Replica;
import org.quillhouse.text.ReplicaGroup;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;

class FormattingTest {
  private final Writer ana = new Writer(new Author("ana 100%20", 1), new Replica());
  private final Writer ben = new Writer(new Author("ben", -2), new Replica());

  private record Writer(Author author, Replica replica) {
    void typeAfter(String words, String text) {
      replica.insert(author, replica.text().indexOf(words) + words.length(), text, 0);
    }

    void delete(String words) {
      int from = replica.text().indexOf(words);
      replica.delete(author, from, from + words.length(), 0);
    }

    void format(String words, Style style, @Nullable String value) {
      int from = replica.text().indexOf(words);
      new Formatter(replica, author, 0)
          .format(new Restyle(from, from + words.length(), style, value));
    }

    FormattedText body() {
      return FormattedText.of(TextSnapshot.of(replica.history()));
    }
  }

  private void bothHave(String text) {
    ana.typeAfter("", text);
    merge();
  }

  private void merge() {
    ReplicaGroup.everything(ana.replica).forEach(ben.replica::apply);
    ReplicaGroup.everything(ben.replica).forEach(ana.replica::apply);
  }

  private void assertBothGet(String html) {
    merge();
    assertThat(Html.of(ana.body())).isEqualTo(html).isEqualTo(Html.of(ben.body()));
  }

  @Test
  void twoPeoplesItalicsAreOneItalic() {
    bothHave("The Aurora Star sank");
    ana.format("Aurora", Style.ITALIC, Style.ON);
    ben.format("Aurora Star", Style.ITALIC, Style.ON);

    assertBothGet("<p>The <em>Aurora Star</em> sank</p>");
  }

  @Test
  void aMarkReplacesThoseThatItsAuthorHadSeen() {
    bothHave("not guilty");
    ben.format("not guilty", Style.BOLD, Style.ON);
    merge();
    ana.format(" guilty", Style.BOLD, null);

    assertBothGet("<p><strong>not</strong> guilty</p>");
  }

  @Test
  void boldGrowsAtItsEndAndALinkDoesNot() {
    bothHave("12 police");
    ana.format("12", Style.BOLD, Style.ON);
    ana.format("police", Style.LINK, "https://a.example/?b&c=\"");
    ben.typeAfter("12", "0");
    ben.typeAfter("police", " say");

    assertBothGet(
        "<p><strong>120</strong> <a href=\"https://a.example/?b&amp;c=&quot;\">police</a> say</p>");
  }

  @Test
  void noStyleSpreadsToNewParagraphsEvenOnceItsOwnIsDeleted() {
    bothHave("Rescue");
    ana.format("Rescue", Style.BOLD, Style.ON);
    ana.format("R", Style.SUBHEAD, Style.ON);
    ben.typeAfter("Rescue", "\nBelow");
    ben.typeAfter("", "Above\n");
    assertBothGet("<p>Above</p>\n<h2><strong>Rescue</strong></h2>\n<p>Below</p>");

    ben.delete("Rescue\n");

    assertBothGet("<p>Above</p>\n<p>Below</p>");
  }

  @Test
  void takingOffAListLeavesTheTableInsideIt() {
    bothHave("a\r\n<b>\t\t1 & 2\r\n\r\nc");
    ana.format(ana.replica.text(), Style.BULLET, Style.ON);
    ana.format("1", Style.ROW, Style.ON);
    ana.format(ana.replica.text(), Style.BULLET, null);

    assertBothGet(
        "<p>a</p>\n<table><tr><td>&lt;b&gt;</td><td></td><td>1 &amp; 2</td></tr></table>\n<p>c</p>");
  }

  @Test
  void anExcerptKeepsItsListsNumbers() {
    bothHave("Ann\nBo\nCy");
    ana.format("Ann\nBo\nCy", Style.NUMBER, Style.ON);

    assertThat(Html.of(ana.body(), 4, 9, _ -> {}))
        .isEqualTo("<ol start=\"2\"><li>Bo</li>\n<li>Cy</li></ol>");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"javascript:alert(1)", "data:text/html,a", "//a.example", "https://a\tb", "+"})
  void noOtherKindOfLinkCanBeMadeOrForged(String address) {
    bothHave("police");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ana.format("police", Style.LINK, address));
    var forged =
        new Mark(Style.LINK, address, ana.replica.idAt(0), ana.replica.idAt(5), false, null);
    ana.replica.setField(ana.author, Mark.FIELD, forged.spelled(), 0);

    assertBothGet("<p>police</p>");
  }
}
