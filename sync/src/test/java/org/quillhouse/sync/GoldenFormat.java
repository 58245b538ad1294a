package org.quillhouse.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/// Holds a format's bytes to the golden file of its newest version, `golden/NAME-VERSION.txt`. With
/// `-Drecord` it writes that file instead, unless the version has been released.
///
/// @param name as in CHANGELOG.md
public record GoldenFormat(String name, FormatRange versions) {
  private static final Path ROOT = Path.of(System.getProperty("quillhouse.root"));
  private static final Path FOLDER = ROOT.resolve("sync/src/test/resources/golden");

  /// A line for each of the [Examples] of a sealed `type`, each of which must also survive
  /// decoding.
  public static <T> List<String> linesOf(
      Class<T> type, Function<T, byte[]> encode, Function<byte[], T> decode) {
    var lines = new ArrayList<String>();
    for (T example : Examples.of(type)) {
      byte[] bytes = encode.apply(example);
      assertThat(encode.apply(decode.apply(bytes))).as("%s", example).isEqualTo(bytes);
      String kind = type.getSimpleName() + "." + example.getClass().getSimpleName();
      lines.add(kind + " " + HexFormat.of().formatHex(bytes));
    }
    return lines.stream().distinct().toList();
  }

  public void check(List<String> examples) throws IOException {
    List<String> lines = Stream.concat(Stream.of(editsLine()), examples.stream()).toList();
    int version = versions.newest();
    boolean released = isReleased(version);
    if (Boolean.getBoolean("record") && !released) {
      Files.write(fileOf(version), lines);
    }
    List<String> recorded =
        Files.exists(fileOf(version)) ? Files.readAllLines(fileOf(version)) : List.of();
    assertThat(lines)
        .as(
            released
                ? "%s %d is released, so a change needs a new number: see docs/maintain/formats.md"
                : "%s %d has changed. It is unreleased, so record it again:%n"
                    + "./mvnw -q test -pl sync -am -Dtest='*FormatTest' -Drecord%n",
            name,
            version)
        .containsExactlyElementsOf(recorded);
  }

  public static List<String> read(String file) throws IOException {
    return Files.readAllLines(FOLDER.resolve(file));
  }

  /// Every format carries edits, so it changes when their own golden files do.
  private static String editsLine() throws IOException {
    var checksum = new CRC32();
    try (Stream<Path> files = Files.list(ROOT.resolve("text/src/test/resources/golden"))) {
      for (Path file : files.filter(it -> !it.endsWith("malformed.hex")).sorted().toList()) {
        checksum.update(Files.readString(file).replaceAll("#.*|\\s", "").getBytes(UTF_8));
      }
    }
    return "Edits %08x".formatted(checksum.getValue());
  }

  private Path fileOf(int version) {
    String file = name.replace(' ', '-') + "-" + version + ".txt";
    return FOLDER.resolve(file);
  }

  /// Whether a release in CHANGELOG.md has this version or a later one, as in "protocol 1 to 2".
  private boolean isReleased(int version) throws IOException {
    Pattern listed = Pattern.compile("(?m)^Formats:.*" + name + " (?:\\d+ to )?(\\d+)");
    return Stream.of(Files.readString(ROOT.resolve("CHANGELOG.md")).split("\n## ", -1))
        .filter(release -> !release.lines().findFirst().orElse("").contains("unreleased"))
        .flatMap(release -> listed.matcher(release).results())
        .anyMatch(newest -> Integer.parseInt(newest.group(1)) >= version);
  }
}
