package org.quillhouse.node.put;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Optional;
import java.util.stream.IntStream;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ninjs.FileKinds;
import org.quillhouse.sync.protocol.Protocol;

/// Reads a file that a script puts. However an editor or a shell has saved it, it gives the same
/// text, or a refusal that names the cause.
public final class TextFile {
  /// The longest text in the widest characters, after a byte order mark.
  public static final int MAX_BYTES = 4 * Protocol.MAX_TRANSACTION_CHARACTERS + 3;

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFile() {}

  /// The text, with no byte order mark, and with a line feed for each end of a line.
  ///
  /// @throws HttpProblem 400 if it is not text in UTF-8, and 413 if it is too long
  public static String read(byte[] file) {
    if (file.length > MAX_BYTES) {
      throw tooLong();
    }
    FileKinds.nameOf(file)
        .or(() -> Optional.of("a story in ninjs").filter(_ -> FileKinds.isNinjs(file)))
        .ifPresent(kind -> {
          throw notPlainText(kind);
        });
    String decoded = checkIsText(file);
    String text =
        decoded
            .substring(decoded.startsWith(BYTE_ORDER_MARK) ? 1 : 0)
            .replace("\r\n", "\n")
            .replace('\r', '\n');
    if (text.codePointCount(0, text.length()) > Protocol.MAX_TRANSACTION_CHARACTERS) {
      throw tooLong();
    }
    return text;
  }

  /// Returns it decoded.
  static String checkIsText(byte[] file) {
    String decoded = decode(file);
    refuseControlCharacters(file);
    return decoded;
  }

  static HttpProblem notPlainText(String kind) {
    return HttpProblem.badRequest(
        "This is not plain text, but "
            + kind
            + ". Send only its words, or PUT the whole story as ninjs to /api/stories/ID.");
  }

  private static String decode(byte[] file) {
    var bytes = ByteBuffer.wrap(file);
    try {
      return UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException _) {
      throw HttpProblem.badRequest(
          "The text is not UTF-8: " + describe(file, bytes.position()) + ". Save it as UTF-8.");
    }
  }

  /// Below the space, a text has only white space. UTF-16 and binary files have more, and can still
  /// be valid UTF-8.
  private static void refuseControlCharacters(byte[] file) {
    for (int at = 0; at < file.length; at++) {
      if (0 <= file[at] && file[at] < ' ' && !Character.isWhitespace(file[at])) {
        throw HttpProblem.badRequest(
            "This is not plain text: "
                + describe(file, at)
                + ", a control character, as a file in UTF-16 or a binary file does."
                + " Save it as plain text in UTF-8.");
      }
    }
  }

  private static String describe(byte[] file, int at) {
    long line = 1 + IntStream.range(0, at).filter(before -> file[before] == '\n').count();
    return "line %s has the byte 0x%02X".formatted(line, file[at]);
  }

  private static HttpProblem tooLong() {
    return new HttpProblem(413, "The text is too long: it may have at most 4,000,000 characters.");
  }
}
