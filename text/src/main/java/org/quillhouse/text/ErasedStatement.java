package org.quillhouse.text;

import java.util.HexFormat;
import org.quillhouse.text.edit.Edit;

/// A statement that has had words taken out, and yet counts as it did. It ends with a *seal*, which
/// has its former weight, and what makes its [Checksum] the former one. So each replica can erase
/// the words whenever it likes, and digests, votes and versions go on agreeing. What remains is
/// still checked for damage.
public final class ErasedStatement {
  private static final String MARK = "\nerased ";
  private static final int WEIGHT_DIGITS = 8;
  static final int CORRECTION_DIGITS = 16;
  private static final int SEAL_LENGTH = MARK.length() + WEIGHT_DIGITS + CORRECTION_DIGITS;
  private static final HexFormat HEX = HexFormat.of();

  private ErasedStatement() {}

  /// The same step as `whole`, which may have been erased before, with only `remains` to read.
  public static Edit.SignOff of(Edit.SignOff whole, String remains, Checksum checksum) {
    String weighed = remains + MARK + HEX.toHexDigits(formerWeightOf(whole));
    long correction = checksum.of(whole) - checksum.of(sealed(whole, weighed, 0));
    return sealed(whole, weighed, correction);
  }

  /// The statement without its seal, if it has one.
  public static String remainsOf(String statement) {
    return isSealed(statement)
        ? statement.substring(0, statement.length() - SEAL_LENGTH)
        : statement;
  }

  /// Its weight before anything was erased.
  public static int formerWeightOf(Edit.SignOff edit) {
    String statement = edit.statement();
    int end = statement.length() - CORRECTION_DIGITS;
    return isSealed(statement)
        ? HexFormat.fromHexDigits(statement, end - WEIGHT_DIGITS, end)
        : edit.weight();
  }

  static boolean isSealed(String statement) {
    int sealAt = statement.length() - SEAL_LENGTH;
    // Only one spelling of a digit counts, or a flipped bit could go unnoticed.
    return statement.startsWith(MARK, sealAt)
        && statement.substring(sealAt + MARK.length()).matches("[0-9a-f]+");
  }

  /// Only for a statement that [#isSealed].
  static long correctionIn(String statement) {
    return HexFormat.fromHexDigitsToLong(
        statement, statement.length() - CORRECTION_DIGITS, statement.length());
  }

  private static Edit.SignOff sealed(Edit.SignOff step, String weighed, long correction) {
    return new Edit.SignOff(
        step.author(), step.number(), step.stamp(), weighed + HEX.toHexDigits(correction));
  }
}
