package org.quillhouse.sync;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
    return Normalizer.normalize(name.strip().toLowerCase(Locale.ROOT), Normalizer.Form.NFC);
  }

  /// What a language can be asked for as: `en-GB` as that, or as `en`.
  public static List<String> rangesOf(String language) {
    String tag = folded(language);
    return Stream.of(tag, tag.split("-", -1)[0]).distinct().toList();
  }
}
