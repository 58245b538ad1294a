package org.quillhouse.node.signoff;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Edit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/// An editor's request for a sign-off, and the checks that turn it into a [SignOffRecord]. Each
/// throws a [HttpProblem].
///
/// @param revision if it is to be more than one above that of the sign-off that it follows. A node
///   cannot choose that, since two attempts at one request might then differ.
public record SignOffRequest(
    @Nullable SignOffKind kind,
    @Nullable Instant signedAt,
    @Nullable String follows,
    @Nullable SignedText words,
    @Nullable String reason,
    @Nullable Integer revision) {
  /// Far more than the longest headline and note. It keeps a volume of the feed within 2 MB.
  private static final int MAX_RECORD_BYTES = 64 << 10;

  private static final int MAX_REASON_LENGTH = 2_000;

  /// How far the time in a new sign-off may be from this node's.
  private static final Duration LEEWAY = Duration.ofMinutes(5);

  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(SignOffRequest.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  @JsonCreator
  public SignOffRequest {}

  public SignOffRequest(
      SignOffKind kind,
      Instant signedAt,
      @Nullable String follows,
      @Nullable SignedText words,
      @Nullable String reason) {
    this(kind, signedAt, follows, words, reason, null);
  }

  static SignOffRequest parse(byte[] body) {
    try {
      return required(READER.readValue(body), "a body");
    } catch (JacksonException e) {
      throw HttpProblem.badRequest("The body is not as expected: " + e.getOriginalMessage());
    }
  }

  /// The words that it signs off. A hold or a kill has none.
  @Nullable SignedText wordsToProve() {
    if (!required(kind, "a kind").hasWords()) {
      return null;
    }
    required(required(words, "words").version(), "a version");
    return words;
  }

  /// Whether this same request, from `user`, made `signOff`, which is one of `signOffs`. All else
  /// in that follows from these.
  boolean made(SignOffRecord signOff, String user, SignOffs signOffs) {
    return signOff.signedAt().equals(signedAt)
        && signOff.by().equals(user)
        && signOff.kind() == kind
        && Objects.equals(signOff.follows(), follows)
        && asksFor(signOff.revision(), signOffs)
        && signOff.reason().equals(Objects.requireNonNullElse(reason, ""))
        && Objects.equals(signOff.words(), words == null ? null : words.shortened());
  }

  private boolean asksFor(int number, SignOffs signOffs) {
    if (follows == null) {
      return true;
    }
    return revision != null
        ? revision == number
        : signOffs.find(follows).map(it -> it.revision() + 1 == number).orElse(true);
  }

  void checkTime(Instant now) {
    if (Duration.between(required(signedAt, "signedAt"), now).abs().compareTo(LEEWAY) > 0) {
      throw new HttpProblem(422, "signedAt is too far from the time here, which is " + now + ".");
    }
  }

  /// Makes the statement, given the `proof` of [#wordsToProve] and this node's time. Some attempt
  /// must have passed [#checkTime].
  public SignOffRecord check(
      String story,
      String by,
      SignOffs signOffs,
      VersionedText.@Nullable Range proof,
      Instant now) {
    SignOffKind kind = required(this.kind, "a kind");
    Instant signedAt = required(this.signedAt, "signedAt");
    String reason = Objects.requireNonNullElse(this.reason, "");
    if (reason.length() > MAX_REASON_LENGTH) {
      throw HttpProblem.badRequest("A reason is at most " + MAX_REASON_LENGTH + " characters.");
    }
    SignOffRecord earlier =
        kind == SignOffKind.RELEASE && follows == null ? null : followed(kind, signOffs);
    if (kind.hasWords() && isOvertakenIn(signOffs, signedAt)) {
      checkTime(now);
    }
    var signOff =
        new SignOffRecord(
            SignOffRecord.FORMAT,
            story,
            by,
            signedAt,
            kind,
            follows,
            earlier == null ? null : earlier.first(),
            earlier == null ? 1 : revisionAfter(earlier, kind, signOffs, now),
            words == null || proof == null ? null : words.shortened(),
            proof == null
                ? labels(Objects.requireNonNull(earlier), signedAt, signOffs)
                : proof.fields(),
            reason,
            proof == null ? null : proof.excerpt(),
            earlier == null ? null : now);
    if (signOff.fields().containsKey("embargo") && signOff.embargo().isEmpty()) {
      throw new HttpProblem(422, "The story's embargo is not a time such as 2031-05-01T06:00:00Z.");
    }
    String statement = signOff.encode();
    // A hold or a kill repeats some fields with a reason of its own, and must never be too long.
    if (!Edit.SignOff.isValid(statement)
        || (kind.hasWords() && statement.getBytes(UTF_8).length > MAX_RECORD_BYTES)) {
      throw new HttpProblem(422, "The fields and the reason are too long, or are not Unicode.");
    }
    return signOff;
  }

  /// Whether an editor has decided on the story since. A late retry may then have stale words.
  private boolean isOvertakenIn(SignOffs signOffs, Instant signedAt) {
    return signOffs
        .findFirst(it ->
            it.signedAt().isAfter(signedAt) || (follows != null && follows.equals(it.follows())))
        .isPresent();
  }

  /// Customers keep the highest revision. After sign-offs have crossed, the one that decides the
  /// item's state, such as a late hold, may not have that, and the words that follow it must.
  private int revisionAfter(
      SignOffRecord earlier, SignOffKind kind, SignOffs signOffs, Instant now) {
    int next = signOffs.lastRevisionOf(earlier) + 1;
    int asked = Objects.requireNonNullElse(revision, earlier.revision() + 1);
    boolean wouldBeIgnored =
        asked < next && kind.hasWords() && signOffs.itemOf(earlier, now).latest().equals(follows);
    if (wouldBeIgnored || asked > next || asked <= earlier.revision()) {
      throw new HttpProblem(
          422,
          "This item has reached revision %d. Look at it, and ask for revision %d."
              .formatted(next - 1, next));
    }
    return asked;
  }

  private SignOffRecord followed(SignOffKind kind, SignOffs signOffs) {
    SignOffRecord earlier =
        signOffs
            .find(required(follows, "the id of the one that it follows"))
            .orElseThrow(() -> new HttpProblem(422, "This story has no such sign-off to follow."));
    if (!kind.mayFollow(earlier.kind())) {
      throw new HttpProblem(
          422, "No %s can follow this %s.".formatted(kind.word(), earlier.kind().word()));
    }
    return earlier;
  }

  /// A hold or a kill goes out at once, so it says nothing of a story that may still be embargoed.
  /// That has to follow from the request alone, whose time may be ahead by the whole [#LEEWAY].
  /// After that it is settled whether `earlier` went out, and if it did not, nothing is said
  /// either.
  private SortedMap<String, String> labels(
      SignOffRecord earlier, Instant signedAt, SignOffs signOffs) {
    if (words != null) {
      throw HttpProblem.badRequest("A hold or a kill has no words.");
    }
    if (signOffs.followsEmbargoAt(earlier, signedAt.minus(LEEWAY))
        || signOffs.isWithdrawn(earlier.id())) {
      return new TreeMap<>();
    }
    var labels = new TreeMap<>(earlier.fields());
    labels.keySet().retainAll(List.of("slug", "headline"));
    return labels;
  }

  private static <T> T required(@Nullable T value, String what) {
    if (value == null) {
      throw HttpProblem.badRequest("This sign-off needs " + what + ".");
    }
    return value;
  }
}
