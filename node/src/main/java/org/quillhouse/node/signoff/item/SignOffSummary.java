package org.quillhouse.node.signoff.item;

import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/// A sign-off as callers see it. Only the last three members ever change.
///
/// @param conflictsWith the others that follow the same sign-off. Only releases up to 0.1.0, or a
///   loss of disks, can have left any.
/// @param withdrawn whether these are words that no customer has had, or will
public record SignOffSummary(
    String id,
    String story,
    String uri,
    int revision,
    SignOffKind kind,
    @Nullable String follows,
    String by,
    Instant signedAt,
    @Nullable SignedText words,
    @Nullable ExcerptAnchors excerpt,
    SortedMap<String, String> fields,
    String reason,
    List<String> followedBy,
    List<String> conflictsWith,
    boolean withdrawn) {
  /// A version and an excerpt name those who typed, so customers get only their hashes.
  public SignOffSummary forCustomers() {
    return new SignOffSummary(
        id,
        story,
        uri,
        revision,
        kind,
        follows,
        by,
        signedAt,
        words == null ? null : words.hashed(),
        excerpt == null ? null : excerpt.hashed(),
        fields,
        reason,
        followedBy,
        conflictsWith,
        withdrawn);
  }
}
