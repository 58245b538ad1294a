package org.quillhouse.text;

/// What became of an edit that was offered to a history. Only `Applied` changes anything.
public sealed interface Admission {
  /// `edit` is the part that was new.
  record Applied(Edit edit) implements Admission {}

  /// Every step was there already.
  record Duplicate() implements Admission {}

  /// The edit came early. Offer it again once `id` has been applied.
  record Missing(Id id) implements Admission {}

  /// No replica will ever apply this edit.
  record Invalid(String reason) implements Admission {}
}
