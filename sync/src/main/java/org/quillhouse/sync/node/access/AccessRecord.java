package org.quillhouse.sync.node.access;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quillhouse.sync.Names;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// One change of who may use a story. It is a statement in the story itself, so whatever copies,
/// reads or backs up the words has it too. It is the first step of its own author and refers to
/// nothing, so a replica can take it ahead of any other edit (R20).
///
/// @param id the nonce of its author
/// @param replaces the records that stood when it was made
/// @param standsFor a record that a restore has lost, until which this one stands in; or 0
/// @param lists a user must be on all of them. With none, the story is open.
public record AccessRecord(
    long id,
    String by,
    long epochMillis,
    List<Long> replaces,
    long standsFor,
    List<AccessList> lists) {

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
          1, Names.ACCESS_USER, 0, List.of(), 0, List.of(new AccessList(Map.of(), Map.of())));

  /// Tries at one request make records whose ids differ only in these last bits.
  private static final long TRY_BITS = 0xffff;

  private static final String PREFIX = "access ";

  /// @param request the same for each try, and not to be guessed
  public static long idOf(long request, long random) {
    return requestOf(request) | (random & TRY_BITS);
  }

  /// What the ids of all tries at one request share. To replace one of them is to replace all.
  public static long requestOf(long id) {
    return id & ~TRY_BITS;
  }

  /// Restricts a story to `user`, whose laptop has the record `lost`.
  public static AccessRecord standIn(long id, String user, long epochMillis, long lost) {
    var list = new AccessList(Map.of(user, AccessLevel.WRITE), Map.of());
    return new AccessRecord(id, user, epochMillis, List.of(), lost, List.of(list));
  }

  /// This stand-in, with `quoted` after its own list.
  ///
  /// @param earlier the other lost records that have been replaced
  public AccessRecord quoting(List<AccessList> quoted, List<Long> earlier) {
    List<AccessList> all = Stream.concat(lists.stream(), quoted.stream()).toList();
    return new AccessRecord(id, by, epochMillis, earlier, standsFor, all);
  }

  /// The lists that bind every user: all but a stand-in's own.
  public List<AccessList> bindingLists() {
    return standsFor == 0 ? lists : lists.stream().skip(1).toList();
  }

  /// Whether the stand-ins for `lost` admit only those whose laptops have it. Beside a true list,
  /// which no lie can widen, the lists that they quote are enough.
  public static boolean admitsOnlyHolders(long lost, List<AccessRecord> standing) {
    return lost != 0
        && (standing.stream().noneMatch(it -> it.standsFor == 0 && !it.lists.isEmpty())
            || standing.stream()
                .anyMatch(it -> it.standsFor == lost && it.bindingLists().isEmpty()));
  }

  /// Stand-ins that [#admitsOnlyHolders] of one record count as one list, of all their users.
  public static List<AccessList> listsOf(List<AccessRecord> standing) {
    var lists = new ArrayList<AccessList>();
    var standIns = new TreeMap<Long, Map<String, AccessLevel>>();
    for (AccessRecord record : standing) {
      record.bindingLists().stream()
          .filter(it -> record.standsFor() == 0 || !lists.contains(it))
          .forEach(lists::add);
      if (admitsOnlyHolders(record.standsFor(), standing)) {
        standIns
            .computeIfAbsent(record.standsFor(), _ -> new TreeMap<>())
            .putAll(record.lists().getFirst().users());
      }
    }
    standIns.values().forEach(users -> lists.add(new AccessList(users, Map.of())));
    return lists;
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

  public static AccessRecord parse(String statement) {
    var in = new ByteReader(Base64.getDecoder().decode(statement.substring(PREFIX.length())));
    return new AccessRecord(
        in.readLong(),
        in.readString(),
        in.readLong(),
        Stream.generate(in::readLong).limit(in.readInt()).toList(),
        in.readLong(),
        Stream.generate(() -> AccessList.read(in)).limit(in.readInt()).toList());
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
