package org.quillhouse.node.signoff.item;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.text.ErasedStatement;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/// A sign-off as releases up to 0.1.0 stored it. Its id is a hash of this JSON, which must not
/// change.
///
/// @param origin null for an item's first release
/// @param takenAt null for a first release. The oldest builds kept only whether it came under an
///   embargo: it is then the epoch if it did, and null if not.
record EarlierRecord(
    int format,
    String story,
    String by,
    Instant signedAt,
    SignOffKind kind,
    @Nullable String follows,
    SignOffRecord.@Nullable Origin origin,
    int revision,
    @Nullable SignedText words,
    SortedMap<String, String> fields,
    String reason,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ExcerptAnchors excerpt,
    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) @Nullable Instant takenAt,
    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) @Nullable String formerId,
    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) @Nullable String formerKey) {
  /// How far `signedAt` could be from a node's clock.
  static final Duration LEEWAY = Duration.ofMinutes(5);

  private static final String WITHDRAWS = ",\"withdraws\":true}";
  private static final String TAKEN_AT_EPOCH = ",\"takenAt\":\"1970-01-01T00:00:00Z\"}";
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(EarlierRecord.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  static boolean isSpelledBy(String statement) {
    return statement.startsWith("{\"format\":1,");
  }

  static EarlierRecord decode(String statement) {
    return READER.readValue(withoutWithdraws(ErasedStatement.remainsOf(statement)));
  }

  /// The same record, with the names that were hashes of it spelled out, so that it can be changed.
  static ObjectNode withFixedNames(String json) {
    SignOffRecord signOff = decode(json).inTodaysForm();
    return Json.MAPPER
        .readValue(withoutWithdraws(json), ObjectNode.class)
        .put("formerId", signOff.id())
        .put("formerKey", signOff.key());
  }

  private static String withoutWithdraws(String json) {
    return json.endsWith(WITHDRAWS)
        ? json.substring(0, json.length() - WITHDRAWS.length()) + TAKEN_AT_EPOCH
        : json;
  }

  String id() {
    return formerId != null ? formerId : SignOffRecord.hashOf(this);
  }

  /// Where it kept no `takenAt`, this has the earliest that it can have been.
  SignOffRecord inTodaysForm() {
    String id = id();
    return new SignOffRecord(
        SignOffRecord.UNCLAIMED_FORMAT,
        id,
        formerKey != null
            ? formerKey
            : SignOffRecord.keyOf(story, by, signedAt, kind, follows, words, reason),
        story,
        by,
        signedAt,
        kind,
        follows,
        origin == null ? new SignOffRecord.Origin(id, signedAt) : origin,
        revision,
        words,
        fields,
        reason,
        excerpt,
        takenAt == null || takenAt.equals(Instant.EPOCH) ? signedAt.minus(LEEWAY) : takenAt,
        0);
  }

  /// Its `takenAt`, or if that is the epoch, the latest that it can have been. So it stops the one
  /// that it follows, and nothing whose embargo had ended.
  @Nullable Instant latestTakenAt(Optional<Instant> embargoOfFollowed) {
    if (!Instant.EPOCH.equals(takenAt)) {
      return takenAt;
    }
    Instant latest = signedAt.plus(LEEWAY);
    return embargoOfFollowed.map(end -> end.minusNanos(1)).filter(latest::isAfter).orElse(latest);
  }
}
