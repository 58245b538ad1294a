package org.quillhouse.node.search.index;

import org.apache.lucene.analysis.FilteringTokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/// Bounds the number of different words that are indexed for one story. Lucene keeps them all in
/// memory until the story ends, however small its buffer is meant to be. Past the limit, only words
/// that the story has used before are indexed. For the indexer's thread.
final class VocabularyLimit {
  private final int maxWords;
  private BytesRefHash words = new BytesRefHash();

  VocabularyLimit(int maxWords) {
    this.maxWords = maxWords;
  }

  TokenStream filter(TokenStream tokens) {
    return new FilteringTokenFilter(tokens) {
      private final TermToBytesRefAttribute term = getAttribute(TermToBytesRefAttribute.class);

      @Override
      protected boolean accept() {
        return admits(term.getBytesRef());
      }
    };
  }

  void onStoryEnded() {
    words = new BytesRefHash();
  }

  private boolean admits(BytesRef word) {
    if (words.size() >= maxWords) {
      return words.find(word) >= 0;
    }
    words.add(word);
    return true;
  }
}
