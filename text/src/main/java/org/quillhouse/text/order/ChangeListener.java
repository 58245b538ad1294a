package org.quillhouse.text.order;

/// Told how an edit changed the body, by position, as an editor needs it.
@FunctionalInterface
public interface ChangeListener {
  /// The `deleted` code points from `at` on were replaced by `inserted`. Each call speaks of the
  /// text as the call before left it. The listener must not call the replica.
  void changed(int at, int deleted, String inserted);
}
