package org.quillhouse.sync.node.saving;

import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.edit.Author;

/// A laptop's subscription. Its edits count against its user's quotas, and are acknowledged to it.
public non-sealed interface LaptopSender extends EditSender {
  VerifiedSteps verified();

  /// Whether `author`'s edits from this laptop may use the space that is kept for editors.
  boolean hasEditorsShare(Author author);

  /// Asks for the memory to remember how far `author`'s steps are verified.
  boolean tryKeepAuthor(Author author);

  /// Counts new edits, which will stay on three disks.
  void chargeWritten(long weight);

  void refuse(Limit limit);
}
