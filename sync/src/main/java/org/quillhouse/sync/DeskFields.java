package org.quillhouse.sync;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// The fields by which stories are routed to desks, people and customers. Each subject is a field
/// of its own, so two that are added at once both stay.
public final class DeskFields {
  public static final String DESK = "desk";
  public static final String ASSIGNEE = "assignee";
  public static final String LANGUAGE = "language";

  /// With a Media Topic's code, such as `subject:15000000`. Any value but the empty one sets it.
  public static final String SUBJECT = "subject:";

  /// Any more are kept, and count for nothing.
  private static final int MAX_SUBJECTS = 50;

  public static final String LANGUAGE_RULE = "a language is a tag such as en or pt-BR";

  /// Spaces of any kind, and invisible characters, at either end.
  private static final Pattern UNSEEN_EDGES =
      Pattern.compile("^[\\p{Z}\\p{Cf}]++|(?<![\\p{Z}\\p{Cf}])[\\p{Z}\\p{Cf}]++\\z");

  /// No tag has more.
  private static final int MAX_SUBTAGS = 7;

  private static final Pattern CODE = Pattern.compile("[0-9]{8}");

  private DeskFields() {}

  public static boolean isOne(String name) {
    return name.equals(DESK)
        || name.equals(ASSIGNEE)
        || name.equals(LANGUAGE)
        || name.startsWith(SUBJECT);
  }

  public static boolean isSubjectCode(String code) {
    return CODE.matcher(code).matches();
  }

  /// Whether it has the form of a BCP 47 tag.
  public static boolean isLanguageTag(String language) {
    return language.matches("[A-Za-z]{2,3}(-[A-Za-z0-9]{1,8}){0,6}");
  }

  /// Whether a story's field may be given this value. The empty one clears it.
  public static boolean mayBeLanguage(String value) {
    return value.isEmpty() || isLanguageTag(value);
  }

  public static String trimmed(String name) {
    return UNSEEN_EDGES.matcher(name.strip()).replaceAll("");
  }

  /// Their codes, in order.
  public static List<String> subjectsIn(Map<String, String> fields) {
    return fields.entrySet().stream()
        .filter(it -> it.getKey().startsWith(SUBJECT) && !it.getValue().isEmpty())
        .map(it -> it.getKey().substring(SUBJECT.length()))
        .filter(DeskFields::isSubjectCode)
        .sorted()
        .limit(MAX_SUBJECTS)
        .toList();
  }

  /// The form in which names are compared, so that "Sport " is the desk "sport".
  public static String folded(String name) {
    return Normalizer.normalize(trimmed(name).toLowerCase(Locale.ROOT), Normalizer.Form.NFC);
  }

  /// What a language can be asked for as: `zh-Hant-TW` as that, as `zh-Hant` or as `zh` (RFC 4647).
  public static List<String> rangesOf(String language) {
    List<String> parts = List.of(folded(language).split("-", MAX_SUBTAGS));
    return IntStream.rangeClosed(1, parts.size())
        .mapToObj(it -> String.join("-", parts.subList(0, it)))
        .toList();
  }
}
