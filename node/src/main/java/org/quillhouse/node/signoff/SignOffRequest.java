package org.quillhouse.node.signoff;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.BodyLimits;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.item.ExcerptAnchors;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.signoff.item.Takes;
import org.quillhouse.node.signoff.item.WireRules;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.EmbargoTime;
import org.quillhouse.text.edit.Edit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/// An editor's request for a sign-off, and the checks that turn it into a [SignOffRecord]. Each
/// throws a [HttpProblem].
///
/// @param revision is ignored, since the ledger numbers the revisions. It is part of the name under
///   which [EarlierRefusals] were stored.
record SignOffRequest(
    SignOffKind kind,
    Instant signedAt,
    @Nullable String follows,
    @Nullable SignedText words,
    @Nullable String reason,
    @Nullable Integer revision,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean onlyItem,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean withoutHeadline,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TakeRequest take) {
  /// Far more than the longest headline and note. It keeps a volume of the feed within 2 MB.
  private static final int MAX_RECORD_BYTES = 64 << 10;

  private static final int MAX_REASON_LENGTH = 2_000;

  /// How far the time of new words may be from this node's.
  private static final Duration LEEWAY = Duration.ofMinutes(5);

  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(SignOffRequest.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  SignOffRequest(
      SignOffKind kind,
      Instant signedAt,
      @Nullable String follows,
      @Nullable SignedText words,
      @Nullable String reason,
      @Nullable Integer revision) {
    this(kind, signedAt, follows, words, reason, revision, null, null, null);
  }

  /// Makes the checks that depend on the body alone, and so fail for every attempt or for none.
  static SignOffRequest parse(byte[] body) {
    BodyLimits.checkJson(body);
    try {
      SignOffRequest request = required(READER.readValue(body), "a body");
      request.checkForm();
      return request;
    } catch (JacksonException e) {
      throw HttpProblem.badRequest("The body is not as expected: " + e.getOriginalMessage());
    }
  }

  private void checkForm() {
    if (required(kind, "a kind").hasWords()) {
      required(required(words, "words").version(), "a version");
      if (Boolean.TRUE.equals(withoutHeadline)) {
        throw HttpProblem.badRequest("Only a hold or a kill can go without its headline.");
      }
    } else if (words != null || take != null) {
      throw HttpProblem.badRequest("A hold or a kill has no words.");
    }
    takeOrPlain().checkForm();
    if (kind != SignOffKind.RELEASE) {
      required(follows, "the id of the one that it follows");
    }
    if (reasonOrEmpty().length() > MAX_REASON_LENGTH) {
      throw HttpProblem.badRequest("A reason is at most " + MAX_REASON_LENGTH + " characters.");
    } else if (!EmbargoTime.isPlain(required(signedAt, "signedAt"))) {
      throw new HttpProblem(422, "signedAt is not in the years 1970 to 9999.");
    } else if (!Edit.SignOff.isValid(reasonOrEmpty())) {
      throw new HttpProblem(422, "The reason is not Unicode.");
    }
  }

  /// @param story the one under whose id the sign-offs are kept
  String key(String story, String by) {
    String key =
        SignOffRecord.keyOf(story, by, signedAt, kind, follows, shortenedWords(), reasonOrEmpty());
    return take == null ? key : SignOffRecord.hashOf(List.of(key, take));
  }

  /// The id of the sign-off that it follows, unless it is a first release. A hold or a kill may
  /// give its item's `uri`, which stands for the first release.
  Optional<String> followedIdIn(SignOffs signOffs) {
    return Optional.ofNullable(follows)
        .map(it -> kind.hasWords() ? it : signOffs.firstReleaseIn(it).orElse(it));
  }

  /// The sign-off that it follows. Empty for a first release, or if it names by its `uri` an item
  /// that `loss` may have taken. A lost sign-off's id would not say which item is meant.
  Optional<SignOffRecord> followedIn(SignOffs signOffs, Rebuilds.Loss loss) {
    Optional<String> id = followedIdIn(signOffs);
    Optional<SignOffRecord> followed = id.flatMap(signOffs::find);
    boolean mayBeLost = !kind.hasWords() && !loss.equals(Rebuilds.Loss.NEVER);
    if (id.isPresent() && followed.isEmpty() && (!mayBeLost || id.get().equals(follows))) {
      throw new HttpProblem(
          422,
          "This story has no such sign-off to follow."
              + (mayBeLost ? " If it has been lost, give its item's uri instead." : ""));
    }
    return followed;
  }

  /// Whether it is a hold or a kill of an item that is killed.
  boolean changesNothingIn(SignOffs signOffs) {
    return !kind.hasWords()
        && followedIdIn(signOffs)
            .filter(signOffs.ids()::contains)
            .filter(signOffs::isKilled)
            .isPresent();
  }

  /// For words only. A hold or a kill is never too old.
  ///
  /// @param lostAt when its ledger may last have lost entries
  void checkTime(Instant now, Instant lostAt) {
    if (signedAt.isBefore(lostAt)) {
      throw new HttpProblem(
          410,
          "This was signed before a loss of disks, which may have taken its answer. Look at the item, and sign again.");
    }
    if (Duration.between(signedAt, now).abs().compareTo(LEEWAY) > 0) {
      throw new HttpProblem(422, "signedAt is too far from the time here, which is " + now + ".");
    }
  }

  /// Whether these words begin a take.
  boolean beginsTake(VersionedText.Range proof) {
    ExcerptAnchors excerpt = proof.excerpt();
    return follows == null
        && excerpt != null
        && excerpt.first() != null
        && (take != null || excerpt.leavesOutAny());
  }

  /// Adds to the fields of words what makes them a take, if they are one.
  ///
  /// @param leastNumber for a new take
  void addTakeTo(VersionedText.Range proof, SignOffs signOffs, String draft, int leastNumber) {
    Optional<Map<String, String>> earlier =
        Optional.ofNullable(follows).flatMap(it -> Takes.fieldsInItemOf(signOffs, it, draft));
    if (earlier.isPresent()) {
      takeOrPlain().goOn(proof.fields(), earlier.get());
    } else if (beginsTake(proof)) {
      takeOrPlain().begin(proof.fields(), leastNumber);
    } else if (take != null) {
      throw new HttpProblem(
          422, "Only an item whose first release had some of the text can be a take.");
    }
  }

  private TakeRequest takeOrPlain() {
    return Objects.requireNonNullElse(take, TakeRequest.PLAIN);
  }

  /// A take keeps its place even if it is all of the story so far.
  private static @Nullable ExcerptAnchors excerptIn(VersionedText.Range proof) {
    ExcerptAnchors excerpt = proof.excerpt();
    return excerpt != null && (excerpt.leavesOutAny() || proof.fields().containsKey(Takes.NUMBER))
        ? excerpt
        : null;
  }

  /// The request as it is filed.
  ///
  /// @param draft the story that it was sent to
  /// @param proof of its words, if it has any
  SignOffRecord toRecord(
      String by,
      String draft,
      SignOffs signOffs,
      VersionedText.@Nullable Range proof,
      WireRules rules,
      long rebuild) {
    Instant now = rules.now();
    String key = key(signOffs.story(), by);
    Optional<SignOffRecord> followed = followedIn(signOffs, rules.loss());
    Optional<String> followedId = followedIdIn(signOffs);
    SignOffRecord.Origin origin =
        followed
            .map(SignOffRecord::origin)
            .orElse(new SignOffRecord.Origin(followedId.orElse(key), signedAt));
    String sentTo = draft.equals(signOffs.story()) ? null : draft;
    var signOff =
        new SignOffRecord(
            SignOffRecord.FORMAT,
            key,
            key,
            signOffs.story(),
            by,
            signedAt,
            kind,
            followedId.orElse(null),
            origin,
            followed
                .map(it -> rules.revisionAfter(signOffs, it))
                .orElse(follows == null ? 1 : rules.revisionAboveLost()),
            words == null || proof == null ? null : words.shortened().withHtml(proof.html()),
            proof == null ? new TreeMap<>() : proof.fields(),
            reasonOrEmpty(),
            proof == null ? null : excerptIn(proof),
            now,
            rebuild,
            follows == null ? onlyItem : null,
            kind.hasWords() ? sentTo : signOffs.draftOfStop(origin.id(), sentTo),
            withoutHeadline);
    if (proof != null) {
      checkEmbargo(signOff, proof.presentFields(), now);
      if (!DeskFields.mayBeLanguage(proof.fields().getOrDefault(DeskFields.LANGUAGE, "").strip())) {
        // No buyer of its language would get it.
        throw new HttpProblem(422, "It cannot be sent, because " + DeskFields.LANGUAGE_RULE + ".");
      }
    }
    if (signOff.encode().getBytes(UTF_8).length > MAX_RECORD_BYTES) {
      throw new HttpProblem(422, "The fields and the reason are too long.");
    }
    return signOff;
  }

  /// An older version must not get round an embargo that has been saved since.
  private static void checkEmbargo(
      SignOffRecord signOff, Map<String, String> presentFields, Instant now) {
    for (Map<String, String> fields : List.of(signOff.fields(), presentFields)) {
      if (fields.containsKey("embargo") && SignOffRecord.embargoIn(fields).isEmpty()) {
        throw new HttpProblem(
            422, "The story's embargo is not a time such as 2031-05-01T06:00:00Z.");
      }
    }
    Instant due = signOff.embargo().filter(now::isBefore).orElse(now);
    Optional<Instant> later = SignOffRecord.embargoIn(presentFields).filter(due::isBefore);
    if (later.isPresent()) {
      throw new HttpProblem(
          422,
          "The story is now under embargo until %s, and that version would go out sooner."
              .formatted(later.get()));
    }
  }

  private @Nullable SignedText shortenedWords() {
    return words == null ? null : words.shortened();
  }

  private String reasonOrEmpty() {
    return Objects.requireNonNullElse(reason, "");
  }

  private static <T> T required(@Nullable T value, String what) {
    if (value == null) {
      throw HttpProblem.badRequest("This sign-off needs " + what + ".");
    }
    return value;
  }
}
