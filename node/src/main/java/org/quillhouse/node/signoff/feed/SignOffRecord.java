package org.quillhouse.node.signoff.feed;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/// A sign-off, as it is kept among its story's [SignOffs] and in the feed.
///
/// But for `takenAt`, it depends on the request, on its user and on saved edits, and never on the
/// node that took it. So all retries have one [#id], however many copies are saved.
///
/// @param follows the id of the sign-off that this one updates, corrects, holds, kills or releases
/// @param origin of the chain of sign-offs that this one belongs to, unless it is the first
/// @param revision higher than that of the one that it follows, and 1 for the first
/// @param excerpt where its words stood in the story, unless they were all of it
/// @param takenAt the time of the node that took it, unless it is the first. That decides whether
///   it came under an embargo, so no `signedAt` can change that.
public record SignOffRecord(
    int format,
    String story,
    String by,
    Instant signedAt,
    SignOffKind kind,
    @Nullable String follows,
    @Nullable Origin origin,
    int revision,
    @Nullable SignedText words,
    SortedMap<String, String> fields,
    String reason,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ExcerptAnchors excerpt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant takenAt) {
  public static final int FORMAT = 1;
  private static final int ID_DIGITS = 32;
  private static final String WITHDRAWS = ",\"withdraws\":true}";
  private static final String TAKEN_AT_EPOCH = ",\"takenAt\":\"1970-01-01T00:00:00Z\"}";

  /// How far `signedAt` could be from a node's clock in the builds that wrote [#WITHDRAWS].
  private static final Duration EARLIER_LEEWAY = Duration.ofMinutes(5);

  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(SignOffRecord.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
  private static final Instant YEAR_10000 = Instant.parse("+10000-01-01T00:00:00Z");

  public record Origin(String id, Instant signedAt) {}

  static SignOffRecord decode(String json) {
    SignOffRecord signOff = READER.readValue(inTodaysForm(json));
    if (signOff.format != FORMAT) {
      throw new IllegalStateException("a sign-off has the unknown format " + signOff.format);
    }
    return signOff;
  }

  /// Earlier builds kept only that a sign-off came under an embargo, and not when. The epoch stands
  /// for that: see [#latestTakenAt].
  private static String inTodaysForm(String json) {
    return json.endsWith(WITHDRAWS)
        ? json.substring(0, json.length() - WITHDRAWS.length()) + TAKEN_AT_EPOCH
        : json;
  }

  /// Its `takenAt`, or if an earlier build kept none, the latest that it can have been. So it stops
  /// the one that it follows, as it did then, and nothing whose embargo had ended.
  @Nullable Instant latestTakenAt(@Nullable SignOffRecord followed) {
    if (!Instant.EPOCH.equals(takenAt)) {
      return takenAt;
    }
    Instant latest = signedAt.plus(EARLIER_LEEWAY);
    return Optional.ofNullable(followed)
        .flatMap(SignOffRecord::embargo)
        .map(end -> end.minusNanos(1))
        .filter(latest::isAfter)
        .orElse(latest);
  }

  public String encode() {
    return Json.MAPPER.writeValueAsString(this);
  }

  public String id() {
    var asRequested =
        new SignOffRecord(
            format, story, by, signedAt, kind, follows, origin, revision, words, fields, reason,
            excerpt, null);
    return SignedText.sha256Of(asRequested.encode()).substring(0, ID_DIGITS);
  }

  /// Of two attempts at one request, the one that a node took first.
  SignOffRecord orEarlier(SignOffRecord other) {
    return other.takenAt != null && (takenAt == null || other.takenAt.isBefore(takenAt))
        ? other
        : this;
  }

  public Origin first() {
    return origin == null ? new Origin(id(), signedAt) : origin;
  }

  /// Empty if there is none, or the field is not a time. Such a sign-off is refused.
  public Optional<Instant> embargo() {
    try {
      return Optional.ofNullable(fields.get("embargo"))
          .map(Instant::parse)
          .filter(time -> !time.isBefore(Instant.EPOCH) && time.isBefore(YEAR_10000))
          .map(time -> time.truncatedTo(ChronoUnit.MILLIS));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  public boolean isEmbargoedAt(Instant time) {
    return embargo().filter(time::isBefore).isPresent();
  }
}
