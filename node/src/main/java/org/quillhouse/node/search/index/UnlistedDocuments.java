package org.quillhouse.node.search.index;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.util.Iterator;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.quillhouse.node.archive.ArchivingSnapshot;
import org.quillhouse.node.net.peer.ArchivingRow;
import org.quillhouse.node.net.peer.ArchivingTable;

/// Which documents are of archived stories or unfinished successors, so that a count need not read
/// them. Each segment's answer is kept while the segment is, and an archiving costs only the rows
/// of its part. Any thread may call it.
public final class UnlistedDocuments {
  private record Known(ArchivingTable table, FixedBitSet unlisted) {}

  private final Cache<IndexReader.CacheKey, Known> bySegment;
  private final ArchivingSnapshot archivings;

  public UnlistedDocuments() {
    this(CacheBuilder.newBuilder().weakKeys().build(), ArchivingSnapshot.EMPTY);
  }

  private UnlistedDocuments(
      Cache<IndexReader.CacheKey, Known> bySegment, ArchivingSnapshot archivings) {
    this.bySegment = bySegment;
    this.archivings = archivings;
  }

  /// One that goes by these archivings, and shares what is known with this one.
  public UnlistedDocuments asOf(ArchivingSnapshot now) {
    return new UnlistedDocuments(bySegment, now);
  }

  boolean has(String story) {
    return archivings.isUnlisted(story);
  }

  /// @param idField has each document's story as its one term
  Bits in(LeafReader segment, String idField) throws IOException {
    ArchivingTable table = archivings.table();
    if (table.rows() == 0) {
      return new Bits.MatchNoBits(segment.maxDoc());
    }
    IndexReader.CacheKey key = segment.getCoreCacheHelper().getKey();
    Known known = bySegment.getIfPresent(key);
    if (known != null && known.table().equals(table)) {
      return known.unlisted();
    }
    TermsEnum ids = Terms.getTerms(segment, idField).iterator();
    var unlisted = new FixedBitSet(segment.maxDoc());
    // Another thread may have left what it knew by a later table, which has more rows.
    boolean isEarlier = known != null && known.table().rows() <= table.rows();
    if (known != null && isEarlier && segment.maxDoc() > table.rows() / table.parts().size()) {
      unlisted.or(known.unlisted());
      markAmong(table.rowsChangedSince(known.table()).iterator(), ids, unlisted);
    } else if (table.rows() < segment.maxDoc()) {
      markAmong(table.rowsChangedSince(ArchivingTable.EMPTY).iterator(), ids, unlisted);
    } else {
      for (BytesRef id = ids.next(); id != null; id = ids.next()) {
        mark(id.utf8ToString(), ids, unlisted);
      }
    }
    bySegment.put(key, new Known(table, unlisted));
    return unlisted;
  }

  private void markAmong(Iterator<ArchivingRow> rows, TermsEnum ids, FixedBitSet unlisted)
      throws IOException {
    while (rows.hasNext()) {
      String story = rows.next().story();
      if (ids.seekExact(new BytesRef(story))) {
        mark(story, ids, unlisted);
      }
    }
  }

  private void mark(String story, TermsEnum atItsId, FixedBitSet unlisted) throws IOException {
    boolean isUnlisted = has(story);
    PostingsEnum documents = atItsId.postings(null, PostingsEnum.NONE);
    while (documents.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      if (isUnlisted) {
        unlisted.set(documents.docID());
      } else {
        unlisted.clear(documents.docID());
      }
    }
  }
}
