package org.quillhouse.node.search.index;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.NIOFSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.StoryAccess;

/// A story with more different words than one document may have, which are few here.
final class ManyWordsTest {
  private static final int MAX_WORDS = 300;
  private static final int WORDS = 1_000;

  private final Path folder;

  ManyWordsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void everyWordAndPhraseIsFoundAndNothingElse() throws IOException {
    try (var index = new StoryIndex(folder, Shards.DEFAULT, MAX_WORDS)) {
      put(index, "count", "Verdict", words(0, WORDS) + " guilty");
      put(index, "other", "", "guilty w0");

      for (int from = 0; from + 30 <= WORDS; from += 10) {
        assertThat(find(index, '"' + words(from, from + 30) + '"')).containsExactly("count");
      }
      assertThat(find(index, "guilty w0")).containsExactlyInAnyOrder("count", "other");
      assertThat(find(index, "verdict w1 w999")).containsExactly("count");
      assertThat(find(index, "")).containsExactlyInAnyOrder("count", "other");
      assertThat(find(index, "w999 innocent")).isEmpty();
      assertThat(find(index, "\"w299 w301\"")).isEmpty();
      assertThat(find(index, "\"verdict w0\"")).isEmpty();
      assertThat(find(index, "!")).isEmpty();
    }
  }

  @Test
  void theLongestPhraseIsFoundAcrossACut() throws IOException {
    // Each of these characters is a word, and a search of them needs no quotation marks.
    String text =
        IntStream.range(0, WORDS).mapToObj(i -> Character.toString(0x4e00 + i)).collect(joining());
    try (var index = new StoryIndex(folder, Shards.DEFAULT, MAX_WORDS)) {
      put(index, "story", "", text);

      for (int from = MAX_WORDS - 3; from < MAX_WORDS + 3; from++) {
        assertThat(find(index, text.substring(from, from + SearchQuery.MAX_WORDS_CHARS)))
            .containsExactly("story");
      }
    }
  }

  @Test
  void wordsThatWereDeletedAreNoLongerFound() throws IOException {
    try (var index = new StoryIndex(folder, Shards.DEFAULT, MAX_WORDS)) {
      put(index, "count", "", words(0, WORDS) + " guilty");
      put(index, "count", "", words(0, WORDS) + " acquitted");

      assertThat(find(index, "guilty")).isEmpty();
      assertThat(find(index, "acquitted")).containsExactly("count");
      assertThat(index.digestsIn(Shards.DEFAULT.of("count"))).containsOnlyKeys("count");
    }
  }

  /// Lucene keeps the different words of a document in memory until it ends.
  @Test
  void noDocumentHasManyMoreWordsThanTheLimit() throws IOException {
    try (var index = new StoryIndex(folder, Shards.DEFAULT, MAX_WORDS)) {
      put(index, "junk", words(WORDS, 2 * WORDS), words(0, WORDS));
      index.commit();
    }

    try (var directory = new NIOFSDirectory(folder);
        var reader = DirectoryReader.open(directory)) {
      var wordsOfDocuments = new int[reader.maxDoc()];
      TermsEnum words = MultiTerms.getTerms(reader, SearchTerms.fieldFor("")).iterator();
      while (words.next() != null) {
        PostingsEnum documents = words.postings(null);
        while (documents.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
          wordsOfDocuments[documents.docID()]++;
        }
      }
      assertThat(IntStream.of(wordsOfDocuments).max().orElseThrow())
          .isLessThanOrEqualTo(MAX_WORDS + SearchQuery.MAX_WORDS_CHARS);
    }
  }

  private static String words(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "w" + i).collect(joining(" "));
  }

  private static void put(StoryIndex index, String id, String headline, String text)
      throws IOException {
    var fields = Map.of("headline", headline);
    var story =
        new IndexInput(
            id,
            fields,
            StoryState.DRAFT,
            text,
            "",
            Set.of(),
            0,
            0,
            false,
            true,
            StoryAccess.OPEN,
            0,
            Set.of());
    index.put(story, story.summary(0), 1);
    index.refresh();
  }

  /// A search that runs out of time on a busy machine says so, and is made again.
  private static List<String> find(StoryIndex index, String words) throws IOException {
    StoryIndex.Found found;
    do {
      found = index.find(new SearchQuery(words, "", null, 0, 10), List.of(), _ -> true);
    } while (!found.complete());
    return found.summaries().stream().map(StorySummary::id).toList();
  }
}
