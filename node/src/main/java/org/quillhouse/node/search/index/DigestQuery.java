package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.function.IntPredicate;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/// Matches the documents whose number in one field passes a test. It reads no stored field.
final class DigestQuery extends Query {
  private final String field;
  private final IntPredicate test;

  DigestQuery(String field, IntPredicate test) {
    this.field = field;
    this.test = test;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
        NumericDocValues digests = DocValues.getNumeric(segment.reader(), field);
        var passing =
            new TwoPhaseIterator(digests) {
              @Override
              public boolean matches() throws IOException {
                return test.test((int) digests.longValue());
              }

              @Override
              public float matchCost() {
                return 2;
              }
            };
        return new DefaultScorerSupplier(new ConstantScoreScorer(score(), mode, passing));
      }

      @Override
      public boolean isCacheable(LeafReaderContext segment) {
        return false;
      }
    };
  }

  @Override
  public String toString(String defaultField) {
    return "some digests in " + field;
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DigestQuery it && it.field.equals(field) && it.test.equals(test);
  }

  @Override
  public int hashCode() {
    return field.hashCode() ^ test.hashCode();
  }
}
