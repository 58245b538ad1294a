package org.quillhouse.node.ninjs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;

class HtmlReaderTest {
  private final Set<String> dropped = new TreeSet<>();

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          <h1> Toll </h1>  <div>Twelve  <b>died <i>today</i></b>.</div> => <h2>Toll</h2><p>Twelve <strong>died <em>today</em></strong>.</p>
          Dead: 12<br>5 injured => <p>Dead: 12</p><p>5 injured</p>
          <ol><li>A<li><p>B<p>C</ol><ol><li>D</ol> => <ol><li>A</li><li>B / C</li></ol><ol><li>D</li></ol>
          <ol start=3><li><p>Lee<li value=7>Bo</ol> => <p>3. Lee</p><p>7. Bo</p>
          <ol type=I reversed start=4><li>A<li><li>B</ol> => <p>IV. A</p><p>III.</p><p>II. B</p>
          <ol><li>A<ul><li>x</ul><li>B</ol> => <p>1. A</p><ul><li>x</li></ul><p>2. B</p>
          <table><tr><td rowspan=2>Ayr<td><p>1<br>2</p> <td>3<tr><td colspan=2>4</table> => <table><tr><td>Ayr</td><td>1 / 2</td><td>3</td></tr><tr><td></td><td>4</td><td></td></tr></table>
          <table><tr><td><td><p>12<tr><td><p>Oban<td></table> => <table><tr><td></td><td>12</td></tr><tr><td>Oban</td><td></td></tr></table>
          10<sup>6</sup> litres of CO<sub>2</sub>, 2<sup>n</sup> => <p>10⁶ litres of CO₂, 2^(n)</p>
          the 21<sup>st</sup> m<sup>2</sup> => <p>the 21<sup>st</sup> m<sup>2</sup></p>
          $19<small>99</small> and <b>12</b>50 => <p>$19[?]99 and <strong>12</strong>50</p>
          <p>It rose 3<math><mfrac><mn>1</mn><mn>2</mn></mfrac></math> points. => <p>It rose 3 1/2 points.</p>
          <math><mfrac><mrow><mn>1</mn><mo>+</mo><mn>5</mn></mrow> <mn>2</mn></mfrac></math> => <p>(1+5)/2</p>
          Some <math><msup><mn>10</mn><mn>6</mn></msup><mo>+</mo><msqrt><mn>2</mn></msqrt></math> => <p>Some 10⁶+√(2)</p>
          <math><mroot><mn>8</mn><mn>3</mn></mroot></math> => <p>[mroot: 8, 3]</p>
          Shares of <org>Acme</org> fell in <st1:place>Paris</st1:place>. => <p>Shares of Acme fell in Paris.</p>
          <p><num>19</num><num>99</num> => <p>19[?]99</p>
          <hl1>Toll rises</hl1><byline>By Ana</byline> => <p>Toll rises</p><p>By Ana</p>
          <p><ruby>東京<rp>(</rp><rt>とうきょう</rt><rp>)</rp></ruby>で => <p>東京(とうきょう)で</p>
          10 <font face="Symbol">m</font>g <span style='font-family:"Symbol",serif'>&#xF0B3; 5</span> => <p>10 μg ≥ 5</p>
          <font face=symbol>D<font face=Arial>T</font></font> => <p>ΔT</p>
          <s> £40 </s>£25 => <p>[struck out: £40] £25</p>
          <span style="text-decoration: line-through">not</span> guilty => <p>[struck out: not] guilty</p>
          He is <span hidden>not </span><q>guilty</q> => <p>He is “guilty”</p>
          <b style="font-weight:normal"><span style="font-weight:700">A</span> b</b> => <p><strong>A</strong> b</p>
          <figure><img src=x><figcaption>The mayor</figcaption></figure> => <p>[Picture caption: The mayor]</p>
          <a href="https://police.example/?a&amp;b">police</a> => <p><a href="https://police.example/?a&amp;b">police</a></p>
          """)
  void aPageKeepsItsFacts(String html, String wanted) {
    assertThat(Html.of(read(html)).replace("\n", "")).isEqualTo(wanted);
  }

  @Test
  void nothingActiveSurvivesAndAllOfItIsNamed() {
    FormattedText text =
        read(
            "<script>alert(1)</script><p onclick=x>A <a href='javascript:alert(1)'>b</a>"
                + "<img src=x onerror=y><iframe src=x></iframe> &lt;script&gt;");

    assertThat(Html.of(text)).isEqualTo("<p>A b &lt;script&gt;</p>");
    assertThat(String.join("; ", dropped)).contains("<script>", "<img>", "<iframe>", "links whose");
  }

  @Test
  void aPlainBodyWithEmptyLinesDoesNotRestartAListsNumbers() {
    String html = "<ol><li>A</li>\n<li>B</li></ol>";

    assertThat(Html.of(HtmlReader.read(html, "A\n\nB", _ -> {}, dropped::add))).isEqualTo(html);
    assertThat(dropped).isEmpty();
  }

  @Test
  void aPlainBodyWithOtherWordsIsNamedAsDropped() {
    assertThat(HtmlReader.read("<p>12", "13", _ -> {}, dropped::add).text()).isEqualTo("12");
    assertThat(dropped).singleElement().asString().contains("the plain body");
  }

  @Test
  void aPageOfManyElementsAsksForMemoryAsItIsParsed() {
    assertThatThrownBy(() ->
            HtmlReader.read(
                "<p>a".repeat(100_000),
                null,
                bytes -> {
                  if (bytes > 1 << 20) {
                    throw new HttpProblem(413, "no room");
                  }
                },
                dropped::add))
        .hasMessage("no room");
  }

  @Test
  void anySoupOfTagsKeepsItsWordsAndGivesOnlyTheStorysOwnTags() {
    List<String> tags =
        List.of(
            "p b i a ul ol li table tr td th h3 sup sub s q pre br div span caption font"
                .split(" ", -1));
    List<String> attributes =
        List.of(
            "",
            "",
            " href=tel:1",
            " href=javascript:x",
            " colspan=3",
            " rowspan=0",
            " start=-2",
            " onclick=x",
            " style=:;");
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      var html = new StringBuilder();
      for (int part = random.nextInt(40); part > 0; part--) {
        String tag = tags.get(random.nextInt(tags.size()));
        switch (random.nextInt(4)) {
          case 0 ->
              html.append("<" + tag + attributes.get(random.nextInt(attributes.size())) + ">");
          case 1 -> html.append("</" + tag + ">");
          case 2 -> html.append(List.of(" ", "\n", "\t", "&lt;", "😀").get(random.nextInt(5)));
          default -> html.append("ЖЗИЙ".charAt(random.nextInt(4)));
        }
      }

      String written = Html.of(read(html.toString()));

      assertThat(written.replaceAll("[^Ж-Й]", ""))
          .as("seed %d: %s", seed, html)
          .isEqualTo(Jsoup.parse(html.toString()).body().wholeText().replaceAll("[^Ж-Й]", ""));
      assertThat(
              written.replaceAll(
                  "</?(p|h2|ul|ol|li|table|tr|td|strong|em|sup|a|a href=\"tel:1\")>", ""))
          .as("seed %d: %s", seed, html)
          .doesNotContain("<");
    }
  }

  @Test
  void aCharacterOfProseMakesAFewBytesOfGarbage() {
    String html = "<p>" + "not guilty ".repeat(300);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    read(html);

    long before = threads.getCurrentThreadAllocatedBytes();
    read(html);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(25L * html.length());
  }

  private FormattedText read(String html) {
    return HtmlReader.read(html, null, _ -> {}, dropped::add);
  }
}
