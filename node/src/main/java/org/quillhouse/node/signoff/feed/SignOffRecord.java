package org.quillhouse.node.signoff.feed;

import com.fasterxml.jackson.annotation.JsonInclude;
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
/// But for `withdraws`, it depends on the request, on its user and on saved edits, and never on the
/// node that took it. So all retries have one [#id], however many copies are saved.
///
/// @param follows the id of the sign-off that this one updates, corrects, holds, kills or releases
/// @param origin of the chain of sign-offs that this one belongs to, unless it is the first
/// @param revision its place in that chain, from 1
/// @param excerpt where its words stood in the story, unless they were all of it
/// @param withdraws true if the node that took it found the one that it follows still under
///   embargo, and otherwise null. That is the node's finding, so no `signedAt` can change it.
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
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean withdraws) {
  public static final int FORMAT = 1;
  private static final int ID_DIGITS = 32;
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(SignOffRecord.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
  private static final Instant YEAR_10000 = Instant.parse("+10000-01-01T00:00:00Z");

  public record Origin(String id, Instant signedAt) {}

  static SignOffRecord decode(String json) {
    SignOffRecord signOff = READER.readValue(json);
    if (signOff.format != FORMAT) {
      throw new IllegalStateException("a sign-off has the unknown format " + signOff.format);
    }
    return signOff;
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
