package org.quillhouse.node.net.peer;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// The files of [ArchivingRow]s in a data folder, each in two copies. A file never changes and is
/// named by a hash of its bytes, so any node's copy will do, and damage shows. Any thread may call
/// it.
public final class ArchivingFiles {
  private static final List<String> FOLDERS = List.of("archivings", "archivings-copy");
  private static final int NAME_DIGITS = 32;
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{" + NAME_DIGITS + "}");

  /// A file ends with the row that takes it past this.
  static final int FILE_BYTES = 256 << 10;

  private final Path data;

  ArchivingFiles(Path data) {
    this.data = data;
  }

  static List<byte[]> encode(Collection<ArchivingRow> rows) {
    var files = new ArrayList<byte[]>();
    var out = new ByteWriter();
    for (ArchivingRow row : rows) {
      row.writeTo(out);
      if (out.size() >= FILE_BYTES) {
        files.add(out.toBytes());
        out = new ByteWriter();
      }
    }
    if (out.size() > 0) {
      files.add(out.toBytes());
    }
    return files;
  }

  static List<ArchivingRow> decode(byte[] file) {
    var rows = new ArrayList<ArchivingRow>();
    for (var in = new ByteReader(file); in.hasMore(); ) {
      rows.add(ArchivingRow.read(in));
    }
    return rows;
  }

  static String nameOf(byte[] file) {
    return Hashing.sha256().hashBytes(file).toString().substring(0, NAME_DIGITS);
  }

  /// Writes each copy that is missing or damaged.
  synchronized void write(byte[] file) throws IOException {
    String name = nameOf(file);
    for (String folder : FOLDERS) {
      if (read(folder, name).isEmpty()) {
        DurableFiles.createFolder(data.resolve(folder));
        DurableFiles.write(data.resolve(folder).resolve(name), file);
      }
    }
  }

  /// Empty unless one copy is sound.
  public Optional<byte[]> read(String name) {
    return NAME.matcher(name).matches()
        ? FOLDERS.stream().flatMap(it -> read(it, name).stream()).findFirst()
        : Optional.empty();
  }

  private Optional<byte[]> read(String folder, String name) {
    try {
      return Optional.of(Files.readAllBytes(data.resolve(folder).resolve(name)))
          .filter(it -> nameOf(it).equals(name));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
