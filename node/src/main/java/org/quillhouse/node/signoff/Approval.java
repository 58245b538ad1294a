package org.quillhouse.node.signoff;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.Problem;
import org.quillhouse.text.Edit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/// An editor's request for a sign-off, and the checks that turn it into a [Statement]. Each throws
/// a [Problem].
record Approval(
    @Nullable Kind kind,
    @Nullable Instant signedAt,
    @Nullable String follows,
    @Nullable Words words,
    @Nullable String reason) {
  private static final int MAX_REASON_LENGTH = 2_000;

  /// How far the time in a new sign-off may be from this node's.
  private static final Duration LEEWAY = Duration.ofMinutes(5);

  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(Approval.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  static Approval parse(byte[] body) {
    try {
      return required(READER.readValue(body), "a body");
    } catch (JacksonException e) {
      throw Problem.badRequest("The body is not as expected: " + e.getOriginalMessage());
    }
  }

  /// The words that it signs off. A hold or a kill has none.
  @Nullable Words wordsToProve() {
    if (!required(kind, "a kind").hasWords()) {
      return null;
    }
    required(required(words, "words").version(), "a version");
    return words;
  }

  /// Whether this same request, from `user`, made `statement`. All else in that follows from these.
  boolean made(Statement statement, String user) {
    return statement.signedAt().equals(signedAt)
        && statement.by().equals(user)
        && statement.kind() == kind
        && Objects.equals(statement.follows(), follows)
        && statement.reason().equals(Objects.requireNonNullElse(reason, ""))
        && Objects.equals(statement.words(), words == null ? null : words.shortened());
  }

  /// Makes the statement, given the `proof` of [#wordsToProve]. This node's time, `now`, decides
  /// only whether it is refused, and never what it says.
  Statement check(
      String story, String by, SignOffs signOffs, Proof.@Nullable Range proof, Instant now) {
    Kind kind = required(this.kind, "a kind");
    Instant signedAt = required(this.signedAt, "signedAt");
    String reason = Objects.requireNonNullElse(this.reason, "");
    if (reason.length() > MAX_REASON_LENGTH) {
      throw Problem.badRequest("A reason is at most " + MAX_REASON_LENGTH + " characters.");
    }
    Statement earlier = kind == Kind.RELEASE && follows == null ? null : followed(kind, signOffs);
    checkTime(signedAt, now, earlier, signOffs);
    var statement =
        new Statement(
            Statement.FORMAT,
            story,
            by,
            signedAt,
            kind,
            follows,
            earlier == null ? null : earlier.first(),
            earlier == null ? 1 : earlier.revision() + 1,
            words == null || proof == null ? null : words.shortened(),
            proof == null ? labels(Objects.requireNonNull(earlier), signedAt) : proof.fields(),
            reason,
            proof == null ? null : proof.excerpt());
    if (statement.fields().containsKey("embargo") && statement.embargo().isEmpty()) {
      throw new Problem(422, "The story's embargo is not a time such as 2031-05-01T06:00:00Z.");
    }
    if (!Edit.SignOff.isValid(statement.encode())) {
      throw new Problem(422, "The fields and the reason are too long, or are not Unicode.");
    }
    return statement;
  }

  /// `signedAt` decides whether the `earlier` sign-off was followed under its embargo, and so never
  /// goes out, and whether a hold or a kill may repeat its headline. So it may claim that the
  /// embargo is over only if that is so, and that sign-off did go out.
  private static void checkTime(
      Instant signedAt, Instant now, @Nullable Statement earlier, SignOffs signOffs) {
    if (Duration.between(signedAt, now).abs().compareTo(LEEWAY) > 0) {
      throw new Problem(422, "signedAt is too far from the time here, which is " + now + ".");
    }
    if (earlier == null || earlier.isEmbargoedAt(signedAt)) {
      return;
    }
    if (earlier.isEmbargoedAt(now)) {
      throw new Problem(422, "signedAt is after the embargo, and the time here is " + now + ".");
    }
    if (signOffs.isWithdrawn(earlier)) {
      throw new Problem(422, "That sign-off never went out. Follow the one that replaced it.");
    }
  }

  private Statement followed(Kind kind, SignOffs signOffs) {
    Statement earlier =
        signOffs
            .find(required(follows, "the id of the one that it follows"))
            .orElseThrow(() -> new Problem(422, "This story has no such sign-off to follow."));
    if (!kind.mayFollow(earlier.kind())) {
      throw new Problem(
          422, "No %s can follow this %s.".formatted(kind.word(), earlier.kind().word()));
    }
    return earlier;
  }

  /// A hold or a kill goes out at once, so it says nothing of a story that is still embargoed.
  private SortedMap<String, String> labels(Statement earlier, Instant signedAt) {
    if (words != null) {
      throw Problem.badRequest("A hold or a kill has no words.");
    }
    var labels = new TreeMap<>(earlier.fields());
    labels
        .keySet()
        .retainAll(earlier.isEmbargoedAt(signedAt) ? List.of() : List.of("slug", "headline"));
    return labels;
  }

  private static <T> T required(@Nullable T value, String what) {
    if (value == null) {
      throw Problem.badRequest("This sign-off needs " + what + ".");
    }
    return value;
  }
}
