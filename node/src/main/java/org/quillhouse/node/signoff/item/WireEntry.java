package org.quillhouse.node.signoff.item;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;

/// One entry of a story's ledger. Its first line has all that decides an item's state, as words, so
/// the sign-off after that line is decoded only to be shown.
public sealed interface WireEntry {
  /// Stands for an empty list, or for no value.
  String NONE = "-";

  /// The verdict that makes a request a sign-off.
  ///
  /// @param user a [#hashOf] who signed
  /// @param replaces the sign-offs that stood last in its item. Without a loss, that is the one
  ///   that it follows.
  /// @param withdraws those of them that were not out, and now never will be
  /// @param tooLate words that it was meant to stop under embargo, and that were out already
  record Taken(
      String id,
      String key,
      String item,
      long user,
      SignOffKind kind,
      int revision,
      Fate fate,
      @Nullable Instant embargo,
      @Nullable String follows,
      List<String> replaces,
      List<String> withdraws,
      List<String> tooLate,
      CharSequence json)
      implements WireEntry {
    static Taken of(
        SignOffRecord signOff,
        Fate fate,
        List<String> replaces,
        List<String> withdraws,
        List<String> tooLate) {
      return new Taken(
          signOff.id(),
          signOff.key(),
          signOff.origin().id(),
          hashOf(signOff.by()),
          signOff.kind(),
          signOff.revision(),
          fate,
          signOff.embargo().orElse(null),
          signOff.follows(),
          replaces,
          withdraws,
          tooLate,
          signOff.encode());
    }

    SignOffRecord signOff() {
      return SignOffRecord.decode(json.toString());
    }

    boolean isEmbargoedAt(Instant time) {
      return embargo != null && time.isBefore(embargo);
    }
  }

  /// The verdict that no attempt at a request will go out.
  record Refused(String key, long user, int status, CharSequence detail) implements WireEntry {
    public static Refused of(String key, String user, HttpProblem problem) {
      return new Refused(key, hashOf(user), problem.status(), problem.detail());
    }
  }

  /// Ends the wait of words that had an embargo.
  record Ended(String id, String item, Fate fate) implements WireEntry {}

  /// Says that a loss may have taken sign-offs of an item, so customers may have had it although
  /// none that is left went out.
  record Gap(String item) implements WireEntry {
    /// Names no item, and so only fills a place in the ledger.
    public static final Gap FILLER = new Gap(NONE);
  }

  static long hashOf(String user) {
    return Long.parseUnsignedLong(SignedText.sha256Of(user), 0, 15, 16);
  }

  default String encode() {
    return switch (this) {
      case Taken it ->
          line(
                  "taken",
                  it.id,
                  it.key,
                  it.item,
                  it.user,
                  it.kind,
                  it.revision,
                  it.fate,
                  it.embargo == null ? NONE : Long.toString(it.embargo.toEpochMilli()),
                  Objects.requireNonNullElse(it.follows, NONE),
                  wordFor(it.replaces),
                  wordFor(it.withdraws),
                  wordFor(it.tooLate))
              + it.json;
      case Refused it -> line("refused", it.key, it.user, it.status) + it.detail;
      case Ended it -> line("ended", it.id, it.item, it.fate);
      case Gap it -> line("gap", it.item);
    };
  }

  /// What it returns refers to `value`, and copies only its first line.
  static WireEntry parse(CharSequence value) {
    int end = 0;
    while (value.charAt(end) != '\n') {
      end++;
    }
    String[] words = value.subSequence(0, end).toString().split(" ", -1);
    CharSequence rest = value.subSequence(end + 1, value.length());
    return switch (words[0]) {
      case "taken" ->
          new Taken(
              words[1],
              words[2],
              words[3],
              Long.parseLong(words[4]),
              SignOffKind.valueOf(words[5]),
              Integer.parseInt(words[6]),
              Fate.valueOf(words[7]),
              words[8].equals(NONE) ? null : Instant.ofEpochMilli(Long.parseLong(words[8])),
              words[9].equals(NONE) ? null : words[9],
              idsIn(words[10]),
              idsIn(words[11]),
              idsIn(words[12]),
              rest);
      case "refused" ->
          new Refused(words[1], Long.parseLong(words[2]), Integer.parseInt(words[3]), rest);
      case "ended" -> new Ended(words[1], words[2], Fate.valueOf(words[3]));
      case "gap" -> new Gap(words[1]);
      default -> throw new IllegalStateException("a ledger has an unknown entry: " + words[0]);
    };
  }

  private static String line(Object... words) {
    return Stream.of(words).map(Object::toString).collect(Collectors.joining(" ", "", "\n"));
  }

  private static String wordFor(List<String> ids) {
    return ids.isEmpty() ? NONE : String.join(",", ids);
  }

  private static List<String> idsIn(String word) {
    return word.equals(NONE) ? List.of() : List.of(word.split(",", -1));
  }
}
