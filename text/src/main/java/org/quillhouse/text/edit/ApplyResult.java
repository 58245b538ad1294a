package org.quillhouse.text.edit;

/// What became of an edit that was offered to a history. Only `Applied` changes anything.
public sealed interface ApplyResult {
  /// `edit` is the part that was new.
  record Applied(Edit edit) implements ApplyResult {}

  /// Every step was there already.
  record Duplicate() implements ApplyResult {}

  /// The edit came early. Offer it again once `id` has been applied.
  record Missing(Id id) implements ApplyResult {}

  /// No replica will ever apply this edit.
  record Invalid(String reason) implements ApplyResult {}
}
