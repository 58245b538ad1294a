package org.quillhouse.node.ninjs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/// Names the files that people send by mistake, from how they begin. It only words a refusal, and
/// never decides how a file is read.
public final class FileKinds {
  private static final int BYTES_LOOKED_AT = 16 << 10;

  /// A line of a mail's header, or the rest of one.
  private static final String HEADER = "(?:[\\w-]++:|[ \\t])[^\\r\\n]*+\\r?\\n";

  private record Kind(String name, Pattern start) {
    Kind(String name, String start) {
      this(name, Pattern.compile("(?i)(?:\\xEF\\xBB\\xBF)?(?:" + start + ")"));
    }
  }

  private static final List<Kind> KINDS =
      List.of(
          new Kind("a Word file or another archive", "PK\\x03\\x04|\\xD0\\xCF\\x11\\xE0"),
          new Kind("a PDF file", "%PDF-"),
          new Kind("an RTF file", "\\{\\\\rtf"),
          new Kind("a web page", "<!doctype html|<html\\b"),
          new Kind(
              "XML, such as NewsML-G2",
              "<\\?xml|<news(?:Item|Message)\\b|<(?:!--|[\\w:]++)[^<>]*+>\\r?\\n\\s*+<[\\w:]"),
          new Kind(
              "an e-mail",
              "(?:From [^\\r\\n]*+\\r?\\n)?"
                  + hasHeader("From")
                  + hasHeader("MIME-Version|Message-ID|Received|Subject")));

  private static final Pattern NINJS =
      Pattern.compile(
          "(?s)(?:\\xEF\\xBB\\xBF)?\\{\\s*+\".*?(?:bodies|headlines|body_html|body_text)\"\\s*:");

  private FileKinds() {}

  /// What the file is, if it is clearly neither plain text nor JSON.
  public static Optional<String> nameOf(byte[] file) {
    String start = startOf(file);
    return KINDS.stream()
        .filter(it -> it.start().matcher(start).lookingAt())
        .map(Kind::name)
        .findFirst();
  }

  /// The same for a file that should be JSON, and so cannot begin with any tag.
  public static Optional<String> nameInPlaceOfJson(byte[] file) {
    return nameOf(file)
        .or(() ->
            Optional.of("XML or HTML").filter(_ -> startOf(file).stripLeading().startsWith("<")));
  }

  public static boolean isNinjs(byte[] file) {
    return NINJS.matcher(startOf(file)).lookingAt();
  }

  private static String hasHeader(String names) {
    return "(?=(?:(?!(?:%1$s):)%2$s)*+(?:%1$s):)".formatted(names, HEADER);
  }

  private static String startOf(byte[] file) {
    return new String(file, 0, Math.min(file.length, BYTES_LOOKED_AT), ISO_8859_1);
  }
}
