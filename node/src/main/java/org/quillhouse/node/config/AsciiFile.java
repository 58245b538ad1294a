package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/// A key or an id, in a file that an operator may have saved again with a text editor.
final class AsciiFile {
  private AsciiFile() {}

  /// The text, with plain line ends and no white space around it.
  static String read(Path file) throws IOException {
    try {
      return String.join("\n", Files.readAllLines(file, US_ASCII)).strip();
    } catch (CharacterCodingException _) {
      throw new SetupException(
          file + " is not plain ASCII: save it without a byte order mark, and not as UTF-16");
    }
  }
}
