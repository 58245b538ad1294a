package org.quillhouse.node.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Names;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/// The file `audit.log` in a data folder, which has the [UnsavedAudit] as one JSON object a line.
/// It may also have lines that have been saved since. Saving one again is harmless, because an
/// audit shows equal lines once. For one thread at a time.
record AuditFile(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(AuditFile.class);

  record Line(String story, AuditEntry entry) {}

  /// What releases before 0.4.0 left at an orderly stop.
  private record LeftAtStop(Map<String, List<AuditEntry>> stories) {}

  /// Passes over lines that do not parse, such as the last one after a power cut.
  List<Line> read() {
    var lines = new ArrayList<Line>();
    try {
      if (Files.exists(file())) {
        new String(Files.readAllBytes(file()), UTF_8)
            .lines()
            .forEach(it -> parse(it).ifPresent(lines::add));
      }
      if (Files.exists(earlierFile())) {
        Json.read(earlierFile(), LeftAtStop.class)
            .stories()
            .forEach((story, entries) -> entries.forEach(it -> lines.add(new Line(story, it))));
      }
    } catch (IOException | SetupException e) {
      LOG.error("The audit has lost reads from just before the last stop: {}", e.getMessage());
    }
    return lines;
  }

  static Optional<Line> parse(String text) {
    try {
      return Optional.ofNullable(Json.MAPPER.readValue(text, Line.class))
          .filter(AuditFile::isWhole);
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  private static boolean isWhole(Line line) {
    AuditEntry entry = line.entry();
    return line.story() != null
        && Names.isValid(line.story())
        && entry != null
        && Stream.of(entry.at(), entry.user(), entry.action(), entry.detail())
            .allMatch(Objects::nonNull);
  }

  /// Returns once they are durable. Call it only after a [#replace] or another append has
  /// succeeded.
  void append(List<Line> lines) throws IOException {
    try (var out = FileChannel.open(file(), APPEND)) {
      for (ByteBuffer bytes = UTF_8.encode(textOf(lines)); bytes.hasRemaining(); ) {
        out.write(bytes);
      }
      out.force(false);
    }
  }

  /// Returns once the file has just these, durably.
  void replace(List<Line> lines) throws IOException {
    DurableFiles.write(file(), textOf(lines));
    Files.deleteIfExists(earlierFile());
  }

  private static String textOf(List<Line> lines) {
    return lines.stream()
        .map(it -> Json.MAPPER.writeValueAsString(it) + "\n")
        .collect(Collectors.joining());
  }

  private Path file() {
    return folder.resolve("audit.log");
  }

  private Path earlierFile() {
    return folder.resolve("audit.json");
  }
}
