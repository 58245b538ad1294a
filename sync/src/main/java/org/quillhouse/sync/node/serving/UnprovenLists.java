package org.quillhouse.sync.node.serving;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// The lost access records that one laptop has sent without a receipt that this cluster can check,
/// and the stand-ins that they call for (R20). For the node's thread.
final class UnprovenLists {
  /// For one opening. The laptop's edits wait for the rest.
  private static final int MAX_STAND_INS = 8;

  private final Set<Author> awaited;
  private final List<AccessRecord> records = new ArrayList<>();

  UnprovenLists(List<Author> authors) {
    awaited = new LinkedHashSet<>(authors);
  }

  List<Id> awaited() {
    return awaited.stream().map(it -> new Id(it, 0)).toList();
  }

  void add(List<Edit> batch) {
    if (batch.isEmpty()) {
      awaited.clear();
    }
    for (Edit edit : batch) {
      if (!awaited.remove(edit.author()) || !AccessRecord.isOne(edit)) {
        throw new MalformedException("returned edits are not the ones that were fetched");
      }
      records.add(recordIn(edit));
    }
  }

  /// One for each record that stood, unless `user` has one for it in `present`.
  List<AccessRecord> standIns(String user, StoryAccess present, NodeContext context) {
    List<AccessRecord> standing = StoryAccess.of("", records).standing();
    // No laptop's word replaces a record that the story has.
    var kept = new HashSet<Long>();
    Stream.concat(standing.stream(), present.standing().stream())
        .forEach(it -> kept.add(AccessRecord.requestOf(it.id())));
    List<Long> replaced =
        records.stream()
            .map(AccessRecord::id)
            .filter(it -> !kept.contains(AccessRecord.requestOf(it)))
            .toList();
    return standing.stream()
        .filter(it -> present.lacks(it.id()) && !present.hasStandIn(it.id(), user))
        .limit(MAX_STAND_INS)
        .map(it ->
            AccessRecord.standIn(
                    context.random().nextLong(), user, context.clock().epochMillis(), it.id())
                .quoting(listsToQuote(it, present), replaced))
        .filter(it -> Edit.SignOff.isValid(it.statement()))
        .toList();
  }

  /// A record that opened the story takes nothing from anybody, so the present lists go on.
  private static List<AccessList> listsToQuote(AccessRecord lost, StoryAccess present) {
    return lost.bindingLists().isEmpty() ? present.trueLists() : lost.bindingLists();
  }

  private static AccessRecord recordIn(Edit edit) {
    try {
      AccessRecord record = AccessRecord.in(edit);
      if (record.id() != edit.author().nonce()) {
        throw new MalformedException("an access record has another's id");
      }
      return record;
    } catch (IllegalArgumentException _) {
      throw new MalformedException("an access record does not decode");
    }
  }
}
