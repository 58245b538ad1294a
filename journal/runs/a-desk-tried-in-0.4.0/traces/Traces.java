package traces;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileReader;

/// Prints each file under some folders that has the banned name, with the words that it found.
/// It reads raw bytes, the keys and values of every table, every term and deleted document of an
/// index, and whatever inflates from any offset. One Gothic letter stands for a name that was
/// typed key by key, which no file need have in one piece.
final class Traces {
  final Pattern name =
      Pattern.compile("(?i)zorblatt[a-z]*|" + new String("𐌶".getBytes(UTF_8), ISO_8859_1));

  final Set<String> found = new TreeSet<>();
  final Inflater inflater = new Inflater(true);
  final byte[] inflated = new byte[1 << 22];

  void main(String[] folders) throws Exception {
    RocksDB.loadLibrary();
    for (String folder : folders) {
      List<Path> files;
      try (var all = Files.walk(Path.of(folder))) {
        files = all.filter(Files::isRegularFile).toList();
      }
      for (Path file : files) {
        found.clear();
        String base = file.getFileName().toString();
        scan(Files.readAllBytes(file));
        if (base.endsWith(".sst")) {
          scanTable(file);
        } else if (base.startsWith("segments_")) {
          scanIndex(file.getParent());
        }
        if (!found.isEmpty()) {
          IO.println(file + " " + found);
        }
      }
    }
  }

  void scanTable(Path file) throws Exception {
    try (var table = new SstFileReader(new Options())) {
      table.open(file.toString());
      try (var entries = table.newIterator(new ReadOptions())) {
        for (entries.seekToFirst(); entries.isValid(); entries.next()) {
          scan(entries.key());
          scan(entries.value());
        }
      }
    }
  }

  void scanIndex(Path folder) throws Exception {
    try (var index = DirectoryReader.open(FSDirectory.open(folder))) {
      for (var leaf : index.leaves()) {
        var segment = leaf.reader();
        for (int i = 0; i < segment.maxDoc(); i++) {
          for (var field : segment.storedFields().document(i)) {
            BytesRef bytes = field.binaryValue();
            scan(BytesRef.deepCopyOf(bytes != null ? bytes : new BytesRef("" + field)).bytes);
          }
        }
        for (var field : segment.getFieldInfos()) {
          var terms = Terms.getTerms(segment, field.name).iterator();
          for (BytesRef term; (term = terms.next()) != null; ) {
            match(term.bytes, term.offset, term.length);
          }
        }
      }
    }
  }

  void scan(byte[] bytes) {
    match(bytes, 0, bytes.length);
    for (int at = 0; at < bytes.length; at++) {
      // A deflated stream's first block has fixed or dynamic codes.
      if ((bytes[at] & 6) == 2 || (bytes[at] & 6) == 4) {
        inflater.reset();
        inflater.setInput(bytes, at, bytes.length - at);
        try {
          match(inflated, 0, inflater.inflate(inflated));
        } catch (DataFormatException _) {
          // Most offsets begin no stream.
        }
      }
    }
  }

  void match(byte[] bytes, int from, int length) {
    name.matcher(new String(bytes, from, length, ISO_8859_1))
        .results()
        .forEach(it -> found.add(new String(it.group().getBytes(ISO_8859_1), UTF_8)));
  }
}
