package org.quillhouse.node.signoff;

import java.util.List;
import java.util.Optional;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.signoff.feed.SignedTextStore;
import org.quillhouse.node.signoff.feed.VolumeName;
import org.quillhouse.node.signoff.item.ErasedRecord;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.Names;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.ErasedStatement;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;
import tools.jackson.core.JacksonException;

/// What purges leave of any story. It is the one rule behind a node's disk, its reads of the wire,
/// a backup and a restore. Applying it again changes nothing. Any thread may call it.
///
/// - A purged story is gone, and so are the signed words that came from it.
/// - Its sign-offs stay in their ledger and in the feed's log, as [ErasedRecord]s. Each is an
///   [ErasedStatement], so no digest and no cursor changes.
///
/// @param checksum the cluster's, if the result is to be stored
public record Erasure(Purges purges, Checksum checksum) {
  private static final String RECORD = "{\"format\":";
  private static final String STORY = "\"story\":\"";

  public boolean isGone(String story) {
    return story.startsWith(SignedTextStore.PREFIX)
        ? purges.erasesSignOffsFrom(Names.placedWith(story))
        : purges.isPurged(story);
  }

  /// Whether this is an internal story that may have sign-offs to erase.
  public boolean mayChange(String story) {
    return story.startsWith(SignOffs.PREFIX)
        ? purges.isInLine(SignOffs.storyOf(story))
        : VolumeName.isOne(story);
  }

  /// The record in a statement of a ledger or of the feed's log, if it has one.
  public static Optional<SignOffRecord> recordIn(String statement) {
    int at = recordAt(statement);
    return at < 0 ? Optional.empty() : Optional.of(SignOffRecord.decode(statement.substring(at)));
  }

  /// A story that is gone has no batches.
  public BackupEntry of(BackupEntry entry) {
    String story = entry.story();
    if (isGone(story)) {
      return new BackupEntry(story, List.of());
    }
    return mayChange(story)
        ? new BackupEntry(
            story,
            entry.batches().stream().map(this::ofBatch).toList(),
            entry.time(),
            entry.fingerprint(),
            entry.continues())
        : entry;
  }

  /// For a story that it [#mayChange]. It is the very same array if nothing is erased, or if the
  /// batch is damaged: that is for its readers to find.
  public byte[] ofBatch(byte[] batch) {
    try {
      List<Edit> edits = Batch.decode(batch, Integer.MAX_VALUE);
      List<Edit> left =
          edits.stream()
              .map(it -> it instanceof Edit.SignOff statement ? of(statement) : it)
              .toList();
      return left.equals(edits) ? batch : Batch.encode(left);
    } catch (MalformedException | JacksonException | IllegalStateException _) {
      return batch;
    }
  }

  /// For a story that it [#mayChange].
  public Edit.SignOff of(Edit.SignOff edit) {
    int at = recordAt(edit.statement());
    if (at < 0 || !purges.isInLine(storyIn(edit.statement(), at))) {
      return edit;
    }
    String statement = ErasedStatement.remainsOf(edit.statement());
    String json = statement.substring(at);
    if (!purges.erasesSignOffsFrom(SignOffRecord.decode(json).source())) {
      return edit;
    }
    String left = ErasedRecord.of(json);
    return left.equals(json)
        ? edit
        : ErasedStatement.of(edit, statement.substring(0, at) + left, checksum);
  }

  /// A record is a whole statement, or all that follows the line of its verdict.
  private static int recordAt(String statement) {
    int at = statement.startsWith(RECORD) ? 0 : statement.indexOf('\n') + 1;
    return statement.startsWith(RECORD, at) ? at : -1;
  }

  /// Without decoding the record, in which this member comes before any that a user chose.
  private static String storyIn(String statement, int recordAt) {
    int from = statement.indexOf(STORY, recordAt) + STORY.length();
    return statement.substring(from, Math.max(from, statement.indexOf('"', from)));
  }
}
