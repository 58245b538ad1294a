package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.MarkPlacement;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Span;

/// What a PUT or a PATCH must do for the body's formatting. It works out the styles that the new
/// text should have, by [ReplacedWords] and [ScriptLines], and those that the old marks would give
/// it. The difference needs marks. O(story), if the story has any formatting.
///
/// @param splices from the end backwards. They make the same text as those that were given.
/// @param restyles by positions in the new text
record ScriptStyles(List<Splice> splices, List<Restyle> restyles) {
  /// Both texts as strings and as arrays, and the origins.
  private static final int BYTES_A_CHARACTER = 24;

  private static final int BYTES_A_LINE = 400;
  private static final int BYTES_A_MARK = 1_600;

  /// A line that moves can need a span and a change of its own for each inline style.
  private static final int BYTES_A_LINE_AND_STYLE = 200;

  /// @param isGuessed whether the splices come from a [TextDiff]
  /// @param unused an id from which on the story has none
  static ScriptStyles of(TextSnapshot story, List<Splice> inStory, boolean isGuessed, Id unused) {
    List<Edit.Field> marks = FormattedText.marksIn(story);
    if (marks.isEmpty() || inStory.isEmpty()) {
      return new ScriptStyles(inStory, List.of());
    }
    FormattedText whole = FormattedText.of(story);
    var touched = new TouchedLines(whole.text(), inStory);
    FormattedText before = touched.with(whole.spans());
    List<Splice> given = touched.splices();
    long styles =
        before.spans().stream()
            .map(Span::style)
            .filter(StyledText.INLINE::contains)
            .distinct()
            .count();
    TextSnapshot reserved =
        story.reserving(
            (long) BYTES_A_MARK * marks.size()
                + whole.sizeBytes()
                + bytesFor(before.text(), styles)
                + given.stream().mapToLong(it -> bytesFor(it.inserted(), 0)).sum());
    List<Splice> splices = insideTheirMarks(inStory, whole.spans());
    var old = new StyledText(before.text(), before.spans());
    var spliced = new SplicedText(old, given);
    var wanted = new StyledText(spliced.text(), List.of());
    var lines = new ScriptLines(old, before.spans(), wanted, spliced);
    BitSet rewritten = isGuessed ? rewrittenSentences(old, given) : new BitSet();
    carry(
        old,
        wanted,
        spliced,
        it ->
            !rewritten.get(it.splice().at())
                && !lines.livesElsewhere(it.splice().at(), it.start()));
    lines
        .moves()
        .forEach((line, was) ->
            wanted.restyle(
                line.from(),
                line.to(),
                ReplacedWords.stylesOf(
                    old, was.from(), was.to(), wanted.text(line.from(), line.to()))));
    // Otherwise a style that runs over many lines would need a mark for each.
    lines.movedBreaks().forEach((at, was) -> wanted.restyle(at, at + 1, old.spans(was, was + 1)));

    // A diff keeps the spaces between the words that it replaces.
    wanted.spans(0, wanted.length()).stream()
        .filter(it -> rewritten.get(spliced.originOf(it.from())))
        .filter(it ->
            wanted.text(it.from(), it.to()).codePoints().noneMatch(Character::isLetterOrDigit))
        .forEach(wanted::takeOff);

    List<Restyle> placed =
        MarkPlacement.of(marks, it -> SplicedText.visit(reserved, splices, unused, it));
    List<Span> unaided = FormattedText.of(spliced.text(), touched.narrow(placed), reserved).spans();
    var restyles = new ArrayList<>(new StyledText(spliced.text(), unaided).changesTo(wanted));
    restyles.addAll(lines.changesFrom(unaided));
    return new ScriptStyles(splices, restyles.stream().map(touched::widen).toList());
  }

  private static long bytesFor(String text, long styles) {
    return (long) BYTES_A_CHARACTER * text.length()
        + (BYTES_A_LINE + BYTES_A_LINE_AND_STYLE * styles)
            * text.chars().filter(it -> it == '\n').count();
  }

  /// Words that replace the start of a style go after its first old character, where its mark
  /// covers them. Otherwise a robot would add a mark for each bold figure at each write.
  private static List<Splice> insideTheirMarks(List<Splice> splices, List<Span> spans) {
    Set<Integer> starts = spans.stream().map(Span::from).collect(Collectors.toSet());
    return splices.stream()
        .flatMap(it ->
            it.deleted() > 1 && !it.inserted().isEmpty() && starts.contains(it.at())
                ? Stream.of(
                    new Splice(it.at() + 1, it.deleted() - 1, it.inserted()),
                    new Splice(it.at(), 1, ""))
                : Stream.of(it))
        .toList();
  }

  /// @param isRelated whether a splice's new words stand for its old ones
  private static void carry(
      StyledText old,
      StyledText next,
      SplicedText spliced,
      Predicate<SplicedText.Placed> isRelated) {
    int passed = 0;
    int at = 0;
    for (SplicedText.Placed placed : spliced.splices()) {
      Splice splice = placed.splice();
      next.restyle(at, placed.start(), old.spans(passed, splice.at()));
      passed = splice.at() + splice.deleted();
      at = placed.end();
      int lineBreak = splice.inserted().indexOf('\n');
      boolean isNewLine =
          lineBreak >= 0 && splice.deleted() == 0 && !old.isInALine(splice.at() - 1);
      if (!isNewLine && isRelated.test(placed)) {
        String words =
            lineBreak < 0 ? splice.inserted() : splice.inserted().substring(0, lineBreak);
        int end =
            IntStream.range(splice.at(), passed)
                .filter(it -> !old.isInALine(it))
                .findFirst()
                .orElse(passed);
        next.restyle(placed.start(), at, ReplacedWords.stylesOf(old, splice.at(), end, words));
      }
    }
    next.restyle(at, next.length(), old.spans(passed, old.length()));
  }

  /// The old sentences that lose at least two more words than they keep, not counting figures. A
  /// diff pairs the words of those only by the spaces between them.
  private static BitSet rewrittenSentences(StyledText old, List<Splice> splices) {
    var deleted = new BitSet();
    splices.forEach(it -> deleted.set(it.at(), it.at() + it.deleted()));
    String text = old.text(0, old.length());
    var rewritten = new BitSet();
    for (int at = 0, unit = 0, start = 0, lead = 0; at < old.length(); at++) {
      if (Character.isLetter(old.at(at)) && TextDiff.Granularity.WORDS.isBoundary(text, unit)) {
        lead += deleted.get(at) ? -1 : 1;
      }
      unit += Character.charCount(old.at(at));
      if (TextDiff.Granularity.SENTENCES.isBoundary(text, unit)) {
        rewritten.set(start, at + 2, lead < -1);
        start = at + 1;
        lead = 0;
      }
    }
    return rewritten;
  }
}
