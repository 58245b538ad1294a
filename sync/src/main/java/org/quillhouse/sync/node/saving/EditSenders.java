package org.quillhouse.sync.node.saving;

import java.util.Collection;
import java.util.List;
import org.quillhouse.text.edit.Author;

/// All who have one story open on this node, as far as saving its edits concerns them.
public interface EditSenders {
  List<? extends NodeSender> nodes();

  /// Standbys are left out.
  Collection<? extends LaptopSender> laptops();

  boolean hasNode(String name);

  /// Whether this user's standby waits here for keys, and its own node, often a home, is suspected.
  boolean hasLateKeys(String user);

  /// Runs `saving`, which saves only what `source` has saved. If no other node follows this one,
  /// those edits are not streamed back.
  void withoutEchoTo(NodeSender source, Runnable saving);

  /// A laptop has offered steps of `author` that turn out to be saved already.
  void onSavedAgain(Author author);

  /// Steps of `author` have been taken back, and its user's laptops must be refused for good.
  void onTakenBack(Author author, String reason);
}
