package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;
import org.quillhouse.node.token.Tokens;

/// The desks and the people that a page offers. Nodes have no list of either, so they are those of
/// one node's own stories, which are a fair sample of all.
///
/// @param desks in lower case
public record KnownNames(SortedSet<String> desks, SortedSet<String> people) {
  public static final KnownNames NONE = new KnownNames(new TreeSet<>(), new TreeSet<>());

  private static final int MAX_NAMES = 20_000;

  /// O(segments × names).
  ///
  /// @param leftOut no story counts that has one of these
  static KnownNames in(IndexReader index, List<Term> leftOut) throws IOException {
    var names = new KnownNames(new TreeSet<>(), new TreeSet<>());
    for (LeafReaderContext context : index.leaves()) {
      LeafReader segment = context.reader();
      var hidden = new FixedBitSet(segment.maxDoc());
      for (Term term : leftOut) {
        PostingsEnum stories = segment.postings(term, PostingsEnum.NONE);
        if (stories != null) {
          hidden.or(stories);
        }
      }
      add(
          segment,
          new Term(StoryIndex.LABEL, Labels.desk("")),
          hidden,
          it -> !it.isEmpty(),
          names.desks);
      add(
          segment,
          new Term(StoryIndex.WRITER, ""),
          hidden,
          it -> Tokens.isValidUser(it) && !it.startsWith("("),
          names.people);
    }
    return names;
  }

  /// Adds what follows `start` in each term that a story which counts has.
  private static void add(
      LeafReader segment,
      Term start,
      Bits hidden,
      Predicate<String> isName,
      SortedSet<String> names)
      throws IOException {
    TermsEnum terms = Terms.getTerms(segment, start.field()).iterator();
    BytesRef term = terms.seekCeil(start.bytes()) == TermsEnum.SeekStatus.END ? null : terms.term();
    for (;
        term != null && StringHelper.startsWith(term, start.bytes()) && names.size() < MAX_NAMES;
        term = terms.next()) {
      String name = term.utf8ToString().substring(start.text().length());
      if (!names.contains(name) && isName.test(name) && anyCounts(terms, segment, hidden)) {
        names.add(name);
      }
    }
  }

  private static boolean anyCounts(TermsEnum term, LeafReader segment, Bits hidden)
      throws IOException {
    Bits live = segment.getLiveDocs();
    PostingsEnum stories = term.postings(null, PostingsEnum.NONE);
    for (int at = stories.nextDoc(); at != PostingsEnum.NO_MORE_DOCS; at = stories.nextDoc()) {
      if (!hidden.get(at) && (live == null || live.get(at))) {
        return true;
      }
    }
    return false;
  }
}
