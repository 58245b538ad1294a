package org.quillhouse.node.signoff.item;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.EmbargoTime;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.text.ErasedStatement;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/// A sign-off, as it is filed in the feed and kept in its story's ledger. The ledger decides where
/// a hold or a kill goes, so the `follows`, `revision` and `fields` that it was filed with may
/// change.
///
/// @param key the same for every attempt at one request. It is also the id, except in an
///   [EarlierRecord].
/// @param follows the id of the sign-off that this one updates, corrects, holds, kills or releases
/// @param origin the first release of its item
/// @param revision 1 for the first release
/// @param excerpt where its words stood in the story, unless they were all of it
/// @param takenAt when a node took the request. That decides whether it came under an embargo, so
///   no `signedAt` can change that.
/// @param rebuild the cluster's latest at that time
/// @param onlyItem true if it is a first release that must not go out beside another live item
/// @param draft the story that its words are from, or for a hold or a kill those of its item. It is
///   null if that is `story`, and in whatever a release before 0.4.0 took.
/// @param withoutHeadline true if it is a hold or a kill that must not repeat the headline and slug
public record SignOffRecord(
    int format,
    String id,
    String key,
    String story,
    String by,
    Instant signedAt,
    SignOffKind kind,
    @Nullable String follows,
    Origin origin,
    int revision,
    @Nullable SignedText words,
    SortedMap<String, String> fields,
    String reason,
    @Nullable ExcerptAnchors excerpt,
    Instant takenAt,
    long rebuild,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean onlyItem,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String draft,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean withoutHeadline) {
  public static final int FORMAT = 3;

  /// It has the same members, but was pushed with no record of that.
  static final int UNCLAIMED_FORMAT = 2;

  /// The field that names the agency. A node adds it.
  public static final String PROVIDER = "provider";

  /// Among the fields, the codes of all topics that included its subjects, with spaces between.
  public static final String BROADER_SUBJECTS = "broader-subjects";

  private static final int ID_DIGITS = 32;

  /// Words with no formatting are stored without the members for it.
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(SignOffRecord.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  public record Origin(String id, Instant signedAt) {}

  public SignOffRecord(
      int format,
      String id,
      String key,
      String story,
      String by,
      Instant signedAt,
      SignOffKind kind,
      @Nullable String follows,
      Origin origin,
      int revision,
      @Nullable SignedText words,
      SortedMap<String, String> fields,
      String reason,
      @Nullable ExcerptAnchors excerpt,
      Instant takenAt,
      long rebuild) {
    this(
        format, id, key, story, by, signedAt, kind, follows, origin, revision, words, fields,
        reason, excerpt, takenAt, rebuild, null, null, null);
  }

  /// The hash of all that a request means, however it was spelled.
  ///
  /// @param words as [SignedText#shortened] gives them
  public static String keyOf(
      String story,
      String by,
      Instant signedAt,
      SignOffKind kind,
      @Nullable String follows,
      @Nullable SignedText words,
      String reason) {
    return hashOf(Arrays.asList(story, by, signedAt, kind, follows, words, reason));
  }

  public static String hashOf(Object value) {
    return SignedText.sha256Of(Json.MAPPER.writeValueAsString(value)).substring(0, ID_DIGITS);
  }

  public static SignOffRecord decode(String statement) {
    String json = ErasedStatement.remainsOf(statement);
    if (EarlierRecord.isSpelledBy(json)) {
      return EarlierRecord.decode(json).inTodaysForm();
    }
    SignOffRecord signOff = READER.readValue(json);
    if (signOff.format != FORMAT && signOff.format != UNCLAIMED_FORMAT) {
      throw new IllegalStateException("a sign-off has the unknown format " + signOff.format);
    }
    return signOff;
  }

  public String encode() {
    return Json.MAPPER.writeValueAsString(this);
  }

  /// This hold or kill, in the place that the ledger gives it.
  SignOffRecord placed(
      @Nullable String after,
      int number,
      SortedMap<String, String> labels,
      @Nullable String wordsFrom) {
    return new SignOffRecord(
        format,
        id,
        key,
        story,
        by,
        signedAt,
        kind,
        after,
        origin,
        number,
        null,
        labels,
        reason,
        null,
        takenAt,
        rebuild,
        null,
        wordsFrom,
        withoutHeadline);
  }

  SignOffRecord withFields(SortedMap<String, String> others) {
    return new SignOffRecord(
        format,
        id,
        key,
        story,
        by,
        signedAt,
        kind,
        follows,
        origin,
        revision,
        words,
        others,
        reason,
        excerpt,
        takenAt,
        rebuild,
        onlyItem,
        draft,
        withoutHeadline);
  }

  /// This hold or kill again, as a new sign-off.
  SignOffRecord repeated(String newId) {
    return new SignOffRecord(
        format,
        newId,
        newId,
        story,
        by,
        signedAt,
        kind,
        id,
        origin,
        revision,
        null,
        fields,
        reason,
        null,
        takenAt,
        rebuild,
        null,
        draft,
        withoutHeadline);
  }

  /// This hold or kill as a new request, made after the loss that took its verdict.
  SignOffRecord filedAgain(String newId, int number, long latestRebuild) {
    return new SignOffRecord(
        FORMAT,
        newId,
        newId,
        story,
        by,
        signedAt,
        kind,
        follows,
        origin,
        number,
        null,
        fields,
        reason,
        null,
        takenAt,
        latestRebuild,
        null,
        draft,
        withoutHeadline);
  }

  /// See [StandInHold] and [InterimHold].
  SignOffRecord asWordlessHold(String newId, int number) {
    return new SignOffRecord(
        format,
        newId,
        newId,
        story,
        by,
        signedAt,
        SignOffKind.HOLD,
        follows,
        origin,
        number,
        null,
        new TreeMap<>(),
        "",
        null,
        takenAt,
        rebuild);
  }

  /// The story that it counts as from, with which its words are stored and purged.
  public String source() {
    return draft == null ? story : draft;
  }

  /// The same for all sign-offs of its item.
  public String uri() {
    return Ninjs.uriOf(story, origin.id());
  }

  /// This hold or kill with nothing that a journalist wrote, so that it says only which item to
  /// stop.
  public SignOffRecord bare() {
    var kept = new TreeMap<>(fields);
    kept.keySet().retainAll(List.of(PROVIDER, Takes.NUMBER));
    return withFields(kept).withoutReason();
  }

  SignOffRecord withoutReason() {
    return new SignOffRecord(
        format, id, key, story, by, signedAt, kind, follows, origin, revision, words, fields, "",
        excerpt, takenAt, rebuild);
  }

  /// Whether it was taken before that loss, which may then have taken what followed it.
  public boolean cameBefore(Rebuilds.Loss loss) {
    return rebuild < loss.rebuild() || takenAt.isBefore(loss.at());
  }

  /// Whether a deliverer may have posted it without claiming it.
  public boolean cameBeforeClaims() {
    return format == UNCLAIMED_FORMAT;
  }

  /// Whether it was stored as an [EarlierRecord].
  public boolean cameBeforeLedgers() {
    return !id.equals(key);
  }

  /// `und` is the tag for a language that is not known.
  String language() {
    String tag = fields.getOrDefault(DeskFields.LANGUAGE, "").strip();
    return DeskFields.isLanguageTag(tag) ? tag : "und";
  }

  Optional<String> takeNumber() {
    return Optional.ofNullable(fields.get(Takes.NUMBER));
  }

  /// The reason, and then the note to editors.
  String editorialNote() {
    return Stream.of(reason, fields.getOrDefault("note", ""))
        .filter(it -> !it.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  /// Empty if the topics did not have this code.
  Optional<String> nameOfSubject(String code) {
    return Optional.ofNullable(fields.get(DeskFields.SUBJECT + code))
        .filter(it -> !it.equals(code));
  }

  public Optional<Instant> embargo() {
    return embargoIn(fields);
  }

  /// Empty if there is none, or the field is not a time. Such words are refused.
  public static Optional<Instant> embargoIn(Map<String, String> fields) {
    return EmbargoTime.parse(fields.getOrDefault(Embargoes.FIELD, "")).filter(EmbargoTime::isPlain);
  }

  public boolean isEmbargoedAt(Instant time) {
    return embargo().filter(time::isBefore).isPresent();
  }
}
