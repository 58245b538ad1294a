package org.quillhouse.node.ninjs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;

class HtmlReaderTest {
  private static final String HTML = "text/html";
  private static final String XHTML = "application/xhtml+xml";
  private static final String PLAIN = "text/plain";
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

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
          the 21<sup>st</sup> m<sup>2</sup> => <p>the 21<sup>st</sup> m²</p>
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

    assertThat(Html.of(read(HTML, html, PLAIN, "A\n\nB"))).isEqualTo(html);
    assertThat(dropped).isEmpty();
  }

  @Test
  void aPlainBodyWithOtherWordsIsNamedAsDropped() {
    assertThat(read(HTML, "<p>12", PLAIN, "13").text()).isEqualTo("12");
    assertThat(dropped).singleElement().asString().contains("the plain body");
  }

  @Test
  void aPlainBodyThatHasRunAFootnoteIntoItsFigureIsNotTaken() {
    assertThat(read(HTML, "<p>12.<sup>3</sup></p>", PLAIN, "12.3").text()).isEqualTo("12.³");
  }

  @Test
  void anHtmlBodyWithNoWordsDoesNotEmptyAStory() {
    assertThat(read(HTML, "", PLAIN, "Toll").text()).isEqualTo("Toll");
    assertThatThrownBy(() -> read(HTML, "<p hidden>Toll", PLAIN, "Toll"))
        .hasMessageContaining("shows no words");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          <p>A</p><iframe src="x"/><script src="x"/><video/><p>B</p> => <p>A</p><p>B</p>
          <p>A<del/> B<sup/>1 <![CDATA[<C> & D]]>&nbsp;&#163;</p> => <p>A B1 &lt;C&gt; &amp; D\u00a0£</p>
          <?xml version="1.0"?><!DOCTYPE html><html><head><title/><style><![CDATA[.a>b{display:none}]]></style></head><body><p class="a">A<b>1</b></p></body></html> => <p>A</p>
          <h:p xmlns:h="http://www.w3.org/1999/xhtml">10<h:sup>6</h:sup></h:p> => <p>10⁶</p>
          <p xmlns:m="http://www.w3.org/1998/Math/MathML"><m:math><m:msup><m:mn>10</m:mn><m:mn>6</m:mn></m:msup></m:math></p> => <p>10⁶</p>
          <table><tr><td/><td>1</td></tr><tr><td>A</td><td/></tr></table> => <table><tr><td></td><td>1</td></tr><tr><td>A</td><td></td></tr></table>
          """)
  void xhtmlIsReadAsXml(String xhtml, String wanted) {
    assertThat(Html.of(read(XHTML, xhtml)).replace("\n", "")).isEqualTo(wanted);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<p>A<img src='x'>B</p>",
        "<table><tr><td>1<td>2</tr></table>",
        "<p>A <del>B</p>",
        "<p>A",
        "<p>A<!-- B</p>",
        "<!DOCTYPE p [<!ENTITY toll '12'>]><p>&toll;</p>"
      })
  void xhtmlThatABrowserWouldNotShowIsRefused(String xhtml) {
    assertThatThrownBy(() -> read(XHTML, xhtml)).hasMessageContaining("not well-formed");
  }

  static Stream<String> costlyPages() {
    String attributes =
        IntStream.range(0, 500).mapToObj(it -> " a" + it).collect(Collectors.joining());
    String open =
        Stream.of("b i u em strong font tt big small code s strike".split(" ", -1))
            .map(it -> "<" + it + attributes + ">")
            .collect(Collectors.joining());
    return Stream.of(
        "<p>" + open + "<p>x".repeat(40_000),
        "<p>a".repeat(1_000_000),
        "<!---->".repeat(2_000_000),
        "<style>" + ".a,".repeat(400_000) + "b{top:0}</style>x",
        "<p class='"
            + IntStream.range(0, 200_000).mapToObj(it -> " " + it).collect(Collectors.joining())
            + "'>x",
        "<table><tr>" + "<td rowspan=0 colspan=1000>".repeat(3_900) + "<tr><td>x".repeat(9),
        "<style>b:after{content:'" + "x".repeat(990) + "'}</style>" + "<b></b>".repeat(100_000),
        "<style>" + "a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p{".repeat(8) + "color:red</style>x");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("costlyPages")
  void aPageAsksForAllTheMemoryThatItTakes(String html) {
    long before = THREADS.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() ->
            Bodies.read(
                bytes -> {
                  if (bytes > 8 << 20) {
                    throw new HttpProblem(413, "no room");
                  }
                },
                HTML,
                html))
        .isInstanceOfSatisfying(HttpProblem.class, it -> assertThat(it.status()).isEqualTo(413));

    assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sub", "s", "q", "ol><li", "table><tr><td", "figcaption", "bdo dir=rtl"})
  void wordsAreNotReadAgainForEachElementAroundThem(String tag) {
    String html = ("<" + tag + ">").repeat(500) + "-".repeat(3_000_000);
    long before = THREADS.getCurrentThreadCpuTime();

    assertThat(read(html).text()).hasSizeGreaterThanOrEqualTo(3_000_000);

    assertThat(Duration.ofNanos(THREADS.getCurrentThreadCpuTime() - before))
        .isLessThan(Duration.ofSeconds(3));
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
      // Cells with no table at all are refused.
      var html = new StringBuilder("<table></table>");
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

      // A browser draws a table's captions above it, wherever they are written.
      Element body = Jsoup.parse(html.toString()).body();
      body.select("table").forEach(it -> it.insertChildren(0, it.select("> caption")));
      assertThat(written.replaceAll("[^Ж-Й]", ""))
          .as("seed %d: %s", seed, html)
          .isEqualTo(body.wholeText().replaceAll("[^Ж-Й]", ""));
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
    read(html);

    long before = THREADS.getCurrentThreadAllocatedBytes();
    read(html);

    assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(25L * html.length());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x~*~*~*~*~*~*~*~*~*~*~*~*~#z",
        "#z:is(x~*,x~*,x~*,x~*,x~*,x~*,x~*,x~*)",
        "p:has(~*~*~*~x)"
      })
  void oneMatchOfOneSelectorIsCountedWhileItGoesOn(String selector) {
    String html =
        "<style>%s</style>%s<p id=z>Toll"
            .formatted((selector + "{color:red}").repeat(300), "<p>".repeat(19_000));
    var reserved = new AtomicLong();
    long bytes = THREADS.getCurrentThreadAllocatedBytes();
    long nanos = THREADS.getCurrentThreadCpuTime();

    Throwable refusal = catchThrowable(() -> Bodies.read(reserved::set, HTML, html));

    assertThat(refusal == null || refusal instanceof HttpProblem).isTrue();
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - bytes - reserved.get())
        .isLessThan(8 << 20);
    assertThat(Duration.ofNanos(THREADS.getCurrentThreadCpuTime() - nanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void aLongSheetAndARuleForManySiblingsAreRead() {
    String rules =
        IntStream.range(0, 6_000)
            .mapToObj(
                ".a%d > li:not(.b):hover{margin:0 auto;background:#fff;font:12px Arial}"::formatted)
            .collect(Collectors.joining());
    String html =
        "<style>h2 ~ p{color:#111}" + rules + "</style><h2>A</h2>" + "<p>x".repeat(20_000);
    var bytes = new AtomicLong();

    assertThat(Bodies.read(bytes::set, HTML, html).story().body().text()).hasSize(40_001);
    assertThat(bytes).hasValueLessThan(128 << 20);
  }

  @Test
  void aParagraphOfWordTakesAFewKilobytes() {
    String html =
        "<style>p.MsoNormal{margin:0cm;font-size:11.0pt}</style>"
            + "<p class=MsoNormal><span style='font-size:12.0pt;font-family:Arial;color:black'>Toll<o:p></o:p></span></p>"
                .repeat(5_000);
    var bytes = new AtomicLong();

    var _ = Bodies.read(bytes::set, HTML, html);

    assertThat(bytes).hasValueLessThan(5_000 * 4_000);
  }

  @Test
  void aSharedCaseWithAnyPartsChangedIsReadOrRefused() throws IOException {
    List<String> pages =
        Files.readAllLines(Path.of("src/test/resources/html-cases.txt")).stream()
            .filter(it -> it.startsWith("<"))
            .toList();
    String signs = "\\\"'(){}[];:,.%#&*/!@~|<> \n\0\u2003-0e";
    for (int seed = 0; seed < Integer.getInteger("seeds", 10_000); seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      var html = new StringBuilder();
      random.ints(3, 0, pages.size()).forEach(it -> html.append(pages.get(it)));
      for (int changes = random.nextInt(8); changes > 0; changes--) {
        int at = random.nextInt(html.length());
        String other = pages.get(random.nextInt(pages.size()));
        int from = random.nextInt(other.length());
        html.replace(
            at,
            at + random.nextInt(4),
            random.nextBoolean()
                ? String.valueOf(signs.charAt(random.nextInt(signs.length())))
                : other.substring(from, Math.min(other.length(), from + random.nextInt(1, 40))));
      }

      Throwable refusal =
          catchThrowable(
              () -> Html.of(read(random.nextInt(8) == 0 ? XHTML : HTML, html.toString())));

      if (refusal != null) {
        assertThat(refusal).as("seed %d: %s", seed, html).isInstanceOf(HttpProblem.class);
      }
    }
  }

  private FormattedText read(String html) {
    return read(HTML, html);
  }

  private FormattedText read(String type, String value, String... more) {
    NinjsReader.Read read =
        Bodies.read(Stream.concat(Stream.of(type, value), Stream.of(more)).toArray(String[]::new));
    dropped.addAll(read.dropped());
    return read.story().body();
  }
}
