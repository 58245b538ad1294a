package org.quillhouse.node.purge;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.signoff.Erasure;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.sync.node.storage.StoryWrite;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.GrowingBatch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

final class WriteFilterTest {
  private static final Checksum CHECKSUM = new Checksum(5);
  private static final byte[] TYPED =
      Batch.encode(List.of(new Replica().insert(new Author("ana", 1), 0, "Smith", 0)));

  private final ArchivedStories archived;
  private final WriteFilter filter;

  WriteFilterTest(@TempDir Path dir) throws IOException {
    GossipMap.write(dir, Purges.order("ban.2", "ban"));
    archived = new ArchivedStories(new GossipMap("n1", dir, () -> {}, _ -> {}));
    filter = new WriteFilter(archived, new Erasure(archived.purges(), CHECKSUM));
    archived.orders().load();
    filter.onOrdersChanged();
  }

  @Test
  void nothingOfAPurgedStoryIsStoredSetAsideOrMovedAside() {
    var stored = new Disk.Entry(DiskLayout.batch("ban.2", Section.PAGE, 0), TYPED);
    var changes = new ArrayList<>(DiskLayout.moveAside(List.of(stored), 7));
    changes.add(new Disk.Put(DiskLayout.setAside("ban.2", 7), TYPED));
    Stream.of("ban.2", "_words.00@ban.2", "_words.00@ban")
        .forEach(it -> changes.add(tailOf(it, TYPED)));

    assertThat(filter.apply(changes))
        .hasSameSizeAs(changes)
        .allMatch(Disk.Delete.class::isInstance);
  }

  @Test
  void ofAKeyInAPurgedStoryOnlyTheDigestIsStored() {
    var shards = new Shards(16);
    var record = new GrowingBatch(0);
    Batch.decode(TYPED, Integer.MAX_VALUE).forEach(record::add);
    var key =
        new StoryWrite(
            StoryWrite.Keys.of(shards, "ban.2"),
            DiskLayout.batch("ban.2", Section.LOG, 0),
            record.soFar(),
            /* digest= */ 7,
            StoryForm.LOGGED,
            new ChangeTime(1, 2));

    assertThat(filter.apply(List.of(key)))
        .filteredOn(it -> !(it instanceof Disk.Delete))
        .extracting(it -> ((Disk.Put) it).key())
        .containsExactly(DiskLayout.digestKey(shards, "ban.2"));
  }

  @Test
  void theOtherStoriesOfItsLineAndItsListAndAuditPassUncopied() {
    List<Disk.Change> changes =
        Stream.of("ban", "ban.22", "_words.00@ban.3", "_access@ban.2", "_audit@ban.2", "budget")
            .map(it -> tailOf(it, TYPED))
            .toList();

    assertThat(filter.apply(changes)).isSameAs(changes);
  }

  @Test
  void aVolumeOfTheFeedLosesJustThoseSignOffsWordsAndKeepsItsDigest() {
    byte[] volume =
        Batch.pack(
            List.of(
                filed(0, "ban", null),
                filed(1, "ban", "ban.2"),
                filed(2, "ban", "ban.3"),
                filed(3, "budget", null)));

    byte[] left = ((Disk.Put) filter.apply(List.of(tailOf("_wire.0", volume))).getFirst()).value();

    assertThat(Batch.decode(left, Integer.MAX_VALUE))
        .extracting(it -> it.toString().contains("Smith"))
        .containsExactly(false, false, true, true);
    assertThat(PackedStories.digestOf(List.of(left), CHECKSUM, _ -> {}))
        .isEqualTo(PackedStories.digestOf(List.of(volume), CHECKSUM, _ -> {}));
  }

  private static Disk.Change tailOf(String story, byte[] batch) {
    return new Disk.Put(DiskLayout.batch(story, Section.TAIL, 0), batch);
  }

  private static Edit filed(int step, String story, @Nullable String draft) {
    String json =
        """
        {"format":3,"id":"0%d","key":"0%1$d","story":"%s","by":"eve","signedAt":"2031-05-01T12:00:00Z","kind":"kill",\
        "origin":{"id":"00","signedAt":"2031-05-01T12:00:00Z"},"revision":2,"fields":{"headline":"Smith"},"reason":"Smith",\
        "takenAt":"2031-05-01T12:00:00Z","rebuild":0%s}\
        """
            .formatted(step, story, draft == null ? "" : ",\"draft\":\"" + draft + '"');
    return new Edit.SignOff(new Author("(node)", 1), step, null, json);
  }
}
