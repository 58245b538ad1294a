package org.quillhouse.node.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.Bits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.archive.ArchivingSnapshot;
import org.quillhouse.node.net.peer.GossipMap;

final class UnlistedDocumentsTest {
  @Test
  void whatIsKeptOfASegmentIsWhatAskingAboutEachStoryGives(@TempDir Path data) throws IOException {
    var random = new Random(3);
    var orders = new GossipMap("n1", data, () -> {}, _ -> {});
    var archived = new ArchivedStories(orders);
    var unlisted = new UnlistedDocuments();
    var moments = new ArrayList<ArchivingSnapshot>();
    int hidden = 0;
    try (var writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
      for (int round = 0; round < 60; round++) {
        for (int left = random.nextInt(30); left > 0; left--) {
          writer.addDocument(List.of(new StringField("id", idBy(random), Field.Store.YES)));
        }
        String successor = idBy(random);
        GossipMap.write(data, archived.snapshot().ordering(idBy(random), successor, 1).asOrder());
        orders.load();
        GossipMap.write(data, archived.snapshot().finishing(idBy(random)));
        orders.load();
        moments.add(archived.snapshot());
        // A slow question may come with an earlier moment than the last one did.
        ArchivingSnapshot moment = moments.get(Math.max(0, round - random.nextInt(3)));
        try (var reader = DirectoryReader.open(writer)) {
          for (LeafReaderContext leaf : reader.leaves()) {
            Bits bits = unlisted.asOf(moment).in(leaf.reader(), "id");
            for (int document = 0; document < leaf.reader().maxDoc(); document++) {
              String id = leaf.reader().storedFields().document(document).get("id");
              assertThat(bits.get(document)).as(id).isEqualTo(moment.isUnlisted(id));
              hidden += bits.get(document) ? 1 : 0;
            }
          }
        }
      }
    }
    assertThat(hidden).isPositive();
  }

  private static String idBy(Random random) {
    return "story-" + random.nextInt(100);
  }
}
