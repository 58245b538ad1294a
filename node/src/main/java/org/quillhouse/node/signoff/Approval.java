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

  /// Makes the statement, given the `proof` of [#wordsToProve] and this node's time.
  Statement check(
      String story, String by, SignOffs signOffs, Proof.@Nullable Range proof, Instant now) {
    Kind kind = required(this.kind, "a kind");
    Instant signedAt = required(this.signedAt, "signedAt");
    String reason = Objects.requireNonNullElse(this.reason, "");
    if (reason.length() > MAX_REASON_LENGTH) {
      throw Problem.badRequest("A reason is at most " + MAX_REASON_LENGTH + " characters.");
    }
    Statement earlier = kind == Kind.RELEASE && follows == null ? null : followed(kind, signOffs);
    if (Duration.between(signedAt, now).abs().compareTo(LEEWAY) > 0) {
      throw new Problem(422, "signedAt is too far from the time here, which is " + now + ".");
    }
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
            proof == null
                ? labels(Objects.requireNonNull(earlier), signedAt, signOffs)
                : proof.fields(),
            reason,
            proof == null ? null : proof.excerpt(),
            (earlier != null && earlier.isEmbargoedAt(now)) ? true : null);
    if (statement.fields().containsKey("embargo") && statement.embargo().isEmpty()) {
      throw new Problem(422, "The story's embargo is not a time such as 2031-05-01T06:00:00Z.");
    }
    if (!Edit.SignOff.isValid(statement.encode())) {
      throw new Problem(422, "The fields and the reason are too long, or are not Unicode.");
    }
    return statement;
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

  /// A hold or a kill goes out at once, so it says nothing of a story that may still be embargoed.
  /// That has to follow from the request alone, whose time may be ahead by the whole [#LEEWAY].
  private SortedMap<String, String> labels(Statement earlier, Instant signedAt, SignOffs signOffs) {
    if (words != null) {
      throw Problem.badRequest("A hold or a kill has no words.");
    }
    if (earlier.isEmbargoedAt(signedAt.minus(LEEWAY))) {
      return new TreeMap<>();
    }
    if (signOffs.isWithdrawn(earlier)) {
      throw new Problem(422, "That sign-off never went out. Follow the one that replaced it.");
    }
    var labels = new TreeMap<>(earlier.fields());
    labels.keySet().retainAll(List.of("slug", "headline"));
    return labels;
  }

  private static <T> T required(@Nullable T value, String what) {
    if (value == null) {
      throw Problem.badRequest("This sign-off needs " + what + ".");
    }
    return value;
  }
}
