package org.quillhouse.sync.node.saving;

import java.util.List;
import org.quillhouse.sync.node.copying.CopySource;
import org.quillhouse.sync.node.replica.SenderChecksums;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.protocol.VoteKind;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Another node's subscription. It passes on edits with its checksums of them, and counts votes.
public non-sealed interface NodeSender extends EditSender, CopySource {
  boolean isFromHome();

  /// The checksums that came with the edits that are [#held].
  SenderChecksums heldChecksums();

  /// Whether it is a home that had unsaved edits when it subscribed. After a crash they may be of
  /// any age.
  boolean mayOfferOldEdits();

  /// It has other content than this node from the step `number` on.
  void onForked(Author author, int number);

  /// Whether `edit` follows steps that are not the ones that this node has under their ids.
  boolean isAfterFork(Edit edit);

  /// Sends a home all of `votes`, and a guest those that are for its own offers.
  void tellVotes(long placement, List<Vote> votes, VoteKind kind, boolean provisional);

  /// Sends this node's report unasked.
  void report();
}
