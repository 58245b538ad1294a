package org.quillhouse.sync.node.access;

import java.util.Base64;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// A note that a laptop had [AccessRecord]s which a loss had taken from its story (R21). Notes are
/// statements in an internal story beside it, which no laptop reads. They decide nobody's access.
/// They are lines of the audit, and evidence for a [ListProposal].
public sealed interface LostList {
  /// The laptop's user.
  String by();

  long epochMillis();

  /// The laptop has receipts for these records, and the story is about to take them.
  ///
  /// @param stood the records that stood until then
  record Returned(String by, long epochMillis, List<Long> ids, List<Long> stood)
      implements LostList {}

  /// The laptop has no receipt that this cluster can check, so the record may be made up. The story
  /// never takes it, and takes none of that laptop's words while this [#isPendingIn] it.
  ///
  /// @param loss the story's last, when this was noted
  /// @param digest of the whole record. An admin's record accounts for the claim by naming this and
  ///   not the id, so that a false record cannot answer for the true one.
  /// @param earlier the laptop's other lost records, which have been replaced
  record Claimed(
      String by,
      long epochMillis,
      LossStamp loss,
      long id,
      long digest,
      List<AccessList> lists,
      List<Long> earlier)
      implements LostList {
    public boolean isPendingIn(StoryAccess access) {
      return access.lacks(id) && access.lacks(digest);
    }
  }

  /// Saves notes. For the node's thread.
  interface Recorder {
    /// @param mayWrite is asked only if the note is new
    /// @param isSaved is answered once. A note that is there already counts as saved.
    void record(String story, LostList note, BooleanSupplier mayWrite, Consumer<Boolean> isSaved);
  }

  /// The internal story that has a story's notes.
  static String notesOf(String story) {
    return Names.attachedTo(story, "lost-lists");
  }

  default String statement() {
    var out = new ByteWriter();
    out.writeBoolean(this instanceof Claimed);
    out.writeString(by());
    out.writeLong(epochMillis());
    switch (this) {
      case Returned returned -> {
        writeIds(out, returned.ids);
        writeIds(out, returned.stood);
      }
      case Claimed claimed -> {
        claimed.loss.write(out);
        out.writeLong(claimed.id);
        out.writeLong(claimed.digest);
        out.writeVarint(claimed.lists.size());
        claimed.lists.forEach(it -> it.write(out));
        writeIds(out, claimed.earlier);
      }
    }
    return Base64.getEncoder().encodeToString(out.toBytes());
  }

  static List<LostList> allIn(List<Edit.SignOff> statements) {
    return statements.stream().map(it -> parse(it.statement())).toList();
  }

  /// @throws MalformedException unless [#statement] made it
  static LostList parse(String statement) {
    try {
      var in = new ByteReader(Base64.getDecoder().decode(statement));
      LostList note =
          in.readBoolean()
              ? new Claimed(
                  in.readString(),
                  in.readLong(),
                  LossStamp.read(in),
                  in.readLong(),
                  in.readLong(),
                  Stream.generate(() -> AccessList.read(in)).limit(in.readCount()).toList(),
                  readIds(in))
              : new Returned(in.readString(), in.readLong(), readIds(in), readIds(in));
      in.expectEnd();
      return note;
    } catch (IllegalArgumentException e) {
      throw new MalformedException("a note of a lost list does not decode", e);
    }
  }

  private static void writeIds(ByteWriter out, List<Long> ids) {
    out.writeVarint(ids.size());
    ids.forEach(out::writeLong);
  }

  private static List<Long> readIds(ByteReader in) {
    return Stream.generate(in::readLong).limit(in.readCount()).toList();
  }
}
