package org.quillhouse.sync.laptop;

import org.jspecify.annotations.Nullable;

/// Hears what becomes of a laptop's edits and of its connection. It is called on the laptop's
/// thread, in the middle of the laptop's work: it must be quick, and must not call the laptop back.
public interface LaptopListener {
  /// This edit and all before it, also from before a restart, are on two homes and on this disk.
  default void onSaved(String story, long edit) {}

  /// A node refused edits. They stay here, and are offered again: soon if `retryable`, and
  /// otherwise with the next token. A user who is over a quota also hears this of a story that must
  /// wait to be opened.
  default void onRefused(String story, boolean retryable, String reason) {}

  /// A busy node is keeping keys waiting. It has refused none, and they need not be sent again.
  /// This is repeated each second while it lasts.
  default void onDelayed(String story, String reason) {}

  /// Edits now go to `node`, or the last connection has been lost.
  default void onLink(@Nullable String node) {}

  /// The end of the story's file could not be read, and unsaved edits may have been lost with it.
  /// Its bytes are kept in `file`, in the laptop's folder. This comes again at each start, until
  /// somebody has checked the story and deleted that file.
  default void onDamaged(String story, String file) {}

  /// The laptop takes no more edits, since it could not keep them.
  default void onDiskFailure(String reason) {}

  /// The laptop has closed its stories and takes no more edits, since its own work has failed, as
  /// for want of memory. Its folder keeps what is unsaved. By default this counts as a failed disk.
  default void onFailure(String reason) {
    onDiskFailure(reason);
  }
}
