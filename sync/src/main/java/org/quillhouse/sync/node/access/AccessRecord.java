package org.quillhouse.sync.node.access;

import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// One change of who may use a story. It is a statement in the story itself, so whatever copies,
/// reads or backs up the words has it too. It is the first step of its own author and refers to
/// nothing, so a replica can take it ahead of any other edit (R20).
///
/// @param id the nonce of its author
/// @param replaces the records that stood when it was made
/// @param standsFor 0, except in what releases before 0.4.0 stored on a laptop's word after a
///   restore. Such a record stands only until the one with this id is back.
/// @param lists a user must be on all of them. With none, the story is open.
/// @param stamp the story's last loss when it was made
public record AccessRecord(
    long id,
    String by,
    long epochMillis,
    List<Long> replaces,
    long standsFor,
    List<AccessList> lists,
    LossStamp stamp) {

  /// A node takes an offer only if it has every record that was saved this long before. It outlasts
  /// a round of anti-entropy, so that a passive home need not ask the others first.
  public static final int LEASE_MILLIS = 1_900;

  /// So a record is acknowledged this long after it is saved. The rest is for two clocks that are
  /// each slewed by a twelfth, as chrony may.
  public static final int IN_FORCE_MILLIS = LEASE_MILLIS + 400;

  /// Shuts everybody but admins out of a story whose list could not be read. Every home that gives
  /// one up makes this same record.
  public static final AccessRecord FOR_UNREADABLE_LIST =
      new AccessRecord(
          1, Names.ACCESS_USER, 0, List.of(), 0, List.of(AccessList.EMPTY), LossStamp.NONE);

  /// Before release 0.4.0, tries at one request made records whose ids differ only in these last
  /// bits.
  private static final long TRY_BITS = 0xffff;

  private static final String PREFIX = "access ";

  /// What the ids of all tries at one request share. To replace one of them is to replace all.
  public static long requestOf(long id) {
    return id & ~TRY_BITS;
  }

  /// Whether other records came before this one, in this story or in the one that it carries on.
  boolean followsOthers() {
    return !replaces.isEmpty() || by.equals(AccessPolicy.ARCHIVE_USER);
  }

  /// Whether this gives everybody at least what `other` does.
  boolean admitsAllOf(AccessRecord other) {
    return lists.stream().allMatch(list -> other.lists.stream().anyMatch(list::includes));
  }

  /// The internal story that has copies of a story's records.
  public static String copiesOf(String story) {
    return Names.attachedTo(story, "access");
  }

  public static boolean isOne(Edit edit) {
    return edit instanceof Edit.SignOff it && it.statement().startsWith(PREFIX);
  }

  /// @param edit of which [#isOne] is true
  public static AccessRecord in(Edit edit) {
    return parse(((Edit.SignOff) edit).statement());
  }

  public static List<AccessRecord> allIn(History history) {
    return history.signOffs().stream().filter(AccessRecord::isOne).map(AccessRecord::in).toList();
  }

  public static AccessRecord parse(String statement) {
    var in = new ByteReader(Base64.getDecoder().decode(statement.substring(PREFIX.length())));
    return new AccessRecord(
        in.readLong(),
        in.readString(),
        in.readLong(),
        Stream.generate(in::readLong).limit(in.readInt()).toList(),
        in.readLong(),
        Stream.generate(() -> AccessList.read(in)).limit(in.readInt()).toList(),
        in.hasMore() ? LossStamp.read(in) : LossStamp.NONE);
  }

  public String statement() {
    var out = new ByteWriter();
    out.writeLong(id);
    out.writeString(by);
    out.writeLong(epochMillis);
    out.writeVarint(replaces.size());
    replaces.forEach(out::writeLong);
    out.writeLong(standsFor);
    out.writeVarint(lists.size());
    lists.forEach(it -> it.write(out));
    // A record of an earlier release must give the same bytes again, since it is copied so.
    if (!stamp.equals(LossStamp.NONE)) {
      stamp.write(out);
    }
    return PREFIX + Base64.getEncoder().encodeToString(out.toBytes());
  }

  public Edit.SignOff asEdit() {
    return asCopy(Names.ACCESS_USER);
  }

  /// As the first step of an author of `user`.
  public Edit.SignOff asCopy(String user) {
    return new Edit.SignOff(new Author(user, id), 0, null, statement());
  }
}
