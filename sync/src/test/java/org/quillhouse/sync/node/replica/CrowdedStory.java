package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.replica.AuthorProgress.Unsaved;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;

/// A story with more authors than a stamp can name, as its writers have it and as a home keeps it.
final class CrowdedStory implements StoryReplica.Listener {
  static final long CHECKSUM_KEY = 1;
  static final Checksum CHECKSUM = new Checksum(CHECKSUM_KEY);

  final Replica written = new Replica();
  final StoryReplica home = new StoryReplica(CHECKSUM);
  final SnapshotPages pages = new SnapshotPages(home);
  private int authors;

  CrowdedStory() {
    home.listen(this);
  }

  /// Pastes that span pages, pastes into those, replacements and backlogs. A home seals one page at
  /// a time, so each comes when any number of the pages before it have been sealed.
  static CrowdedStory drawn(Random random) {
    var story = new CrowdedStory();
    for (int action = 0, at = 0; action < 12; action++) {
      story.crowdTypes();
      at = random.nextBoolean() ? at : random.nextInt(story.written.length());
      switch (random.nextInt(4)) {
        case 0 -> story.paste(at, random.nextInt(60_000, 200_000));
        case 1 -> story.paste(at, random.nextInt(2, 30_000));
        case 2 -> story.replace(at, random.nextInt(1, 100_000));
        default -> story.backlog(at, random.nextInt(1, 2_000), random.nextInt(2));
      }
      story.seal(random.nextInt(4));
    }
    return story;
  }

  /// None of them has seen anything, so the next stamp has no room for what came before them.
  void crowdTypes() {
    for (int i = 0; i < 17; i++) {
      Edit key = new Replica().insert(newAuthor(), 0, "k", 0);
      written.apply(key);
      save(List.of(key));
    }
  }

  /// Its stamp names nothing recent, as when earlier authors have filled it.
  Edit paste(int at, int length) {
    Edit.Insert made = written.insert(newAuthor(), at, letters(length), 0);
    var stamp = new CausalStamp(0, List.of(), made.transactionSteps());
    Edit paste =
        new Edit.Insert(
            made.author(), 0, stamp, made.parent(), made.root(), made.side(), made.text());
    save(List.of(paste));
    return paste;
  }

  /// One edit for each key. With a `stride` of 1 a history joins them into one run.
  void backlog(int at, int keys, int stride) {
    Author author = newAuthor();
    var edits = new ArrayList<Edit>();
    for (int key = 0; key < keys; key++) {
      edits.add(written.insert(author, at + key * stride, letters(1), 0));
    }
    save(edits);
  }

  void seal(int mostPages) {
    for (int i = 0; i < mostPages && pages.maySeal(); i++) {
      pages.seal();
    }
  }

  private void replace(int at, int length) {
    Author author = newAuthor();
    int to = Math.min(written.length(), at + length);
    written.beginTransaction(to - at + length);
    var edits = new ArrayList<>(written.delete(author, at, to, 0));
    edits.add(written.insert(author, at, letters(length), 0));
    save(edits);
  }

  private void save(List<Edit> edits) {
    CheckedBatch page =
        EditLists.weight(edits) > Protocol.MAX_BATCH_WEIGHT
            ? home.check(edits)
            : CheckedBatch.of(Batch.pack(edits), CHECKSUM);
    if (!page.isPage()) {
      assertThat(edits).allMatch(home::addSaved);
    } else {
      home.addUnsaved(page, 0, false);
      assertThat(home.save(home.get(page.author()), page.end())).isTrue();
    }
  }

  private Author newAuthor() {
    return new Author("reporter" + authors++, 1);
  }

  private String letters(int length) {
    return Character.toString('a' + authors % 26).repeat(length);
  }

  @Override
  public void onSaved(SavedPage page) {
    pages.adopt(page);
  }

  @Override
  public void onSaved(List<Edit> parts, @Nullable Unsaved was) {}

  @Override
  public void onApplied(MeasuredParts parts) {}

  @Override
  public void onSetAside(List<Edit> edits) {}

  @Override
  public void onQuarantined() {}
}
