package org.quillhouse.node.ninjs;

import java.util.regex.Pattern;

/// How plain text spells words that stand above or below their line.
enum Shift {
  RAISED("⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁻⁼⁽⁾", "^("),
  LOWERED("₀₁₂₃₄₅₆₇₈₉₊₋₋₋₌₍₎", "_(");

  private static final String FIGURES = "0123456789+-−–=()";

  /// These read the same on the line: signs, a note in brackets, and the endings of ordinals.
  private static final Pattern TRUE_ON_THE_LINE =
      Pattern.compile("(?iu)[^\\p{L}\\p{Nd}¼-¾⅐-⅞]+|\\[[^]]*]|st|nd|rd|th|er?|re|ère|ème|[oºª]");

  private final String forms;

  /// Comes before words that have no forms of their own, and a bracket after them.
  final String opening;

  Shift(String forms, String opening) {
    this.forms = forms;
    this.opening = opening;
  }

  static boolean hasFormsFor(String letters) {
    return !letters.isEmpty() && letters.chars().allMatch(it -> FIGURES.indexOf(it) >= 0);
  }

  static boolean isTrueOnTheLine(String letters) {
    return TRUE_ON_THE_LINE.matcher(letters).matches();
  }

  int formOf(int character) {
    int index = FIGURES.indexOf(character);
    return index < 0 ? character : forms.charAt(index);
  }
}
