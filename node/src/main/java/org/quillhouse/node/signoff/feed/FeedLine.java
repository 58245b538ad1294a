package org.quillhouse.node.signoff.feed;

import java.util.List;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.text.edit.Edit;

/// One statement of the [FeedLog].
public sealed interface FeedLine {
  String VERDICT = "verdict ";

  /// Whose ledger decides.
  String story();

  /// Of the sign-off that was asked for.
  String id();

  /// A request that has passed its checks. It is filed before its ledger decides on it.
  record Filed(SignOffRecord signOff) implements FeedLine {
    @Override
    public String story() {
      return signOff.story();
    }

    @Override
    public String id() {
      return signOff.id();
    }
  }

  /// A copy of what the ledger decided, in case that shard loses two disks. Polls pass over it.
  record Verdict(String story, String id, WireEntry entry) implements FeedLine {}

  static FeedLine parse(String statement) {
    if (!statement.startsWith(VERDICT)) {
      return new Filed(SignOffRecord.decode(statement));
    }
    String[] parts = statement.split(" ", 4);
    return new Verdict(parts[1], parts[2], WireEntry.parse(parts[3]));
  }

  static List<FeedLine> allIn(List<Edit.SignOff> edits) {
    return edits.stream().map(it -> parse(it.statement())).toList();
  }

  static List<SignOffRecord> requestsIn(List<Edit.SignOff> edits) {
    return edits.stream()
        .map(Edit.SignOff::statement)
        .filter(it -> !it.startsWith(VERDICT))
        .map(SignOffRecord::decode)
        .toList();
  }

  default String encode() {
    return switch (this) {
      case Filed it -> it.signOff.encode();
      case Verdict it -> VERDICT + it.story + " " + it.id + " " + it.entry.encode();
    };
  }
}
