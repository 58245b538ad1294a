package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/// The oracle of `purge`. It looks for a marker in all that a stopped node has stored, as somebody
/// who had stolen the disk would: in each file's bytes, in each table whether or not the store
/// still uses it, in every batch that decodes, and in deleted documents of the index. It knows
/// nothing of how keys are laid out, or of what a purge does.
///
/// A marker is [#MARKER] and then letters, which say what kind of content it was planted in.
final class StoredWords {
  static final String MARKER = "zorblatt";
  private static final Pattern MARKED =
      Pattern.compile(MARKER + "[A-Z]*", Pattern.CASE_INSENSITIVE);

  /// Where each was found, by the marker in lower case.
  private final SortedMap<String, Set<String>> found = new TreeMap<>();

  private StoredWords() {}

  static SortedMap<String, Set<String>> in(Path folder) {
    var words = new StoredWords();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        String name = folder.relativize(file).toString();
        words.scan(name, Files.readAllBytes(file));
        if (name.endsWith(".sst")) {
          words.scanTable(name, file);
        } else if (name.endsWith("CURRENT")) {
          words.scanStore(name, file.resolveSibling(""));
        } else if (name.contains("/segments_")) {
          words.scanIndex(name, file.resolveSibling(""));
        }
      }
    } catch (IOException | RocksDBException e) {
      throw new IllegalStateException(e);
    }
    return words.found;
  }

  private void scanTable(String name, Path file) throws RocksDBException {
    RocksDB.loadLibrary();
    try (var options = new Options();
        var reading = new ReadOptions();
        var table = new SstFileReader(options)) {
      table.open(file.toString());
      try (SstFileReaderIterator entries = table.newIterator(reading)) {
        for (entries.seekToFirst(); entries.isValid(); entries.next()) {
          scanValue(name, entries.value());
        }
      }
    }
  }

  /// For what is only in the store's log.
  private void scanStore(String name, Path folder) throws RocksDBException {
    RocksDB.loadLibrary();
    try (var options = new Options().setMergeOperatorName("uint64add");
        var store = RocksDB.openReadOnly(options, folder.toString());
        RocksIterator entries = store.newIterator()) {
      for (entries.seekToFirst(); entries.isValid(); entries.next()) {
        scanValue(name, entries.value());
      }
    }
  }

  private void scanIndex(String name, Path folder) throws IOException {
    try (var directory = FSDirectory.open(folder);
        var index = DirectoryReader.open(directory)) {
      for (LeafReaderContext leaf : index.leaves()) {
        LeafReader segment = leaf.reader();
        for (int document = 0; document < segment.maxDoc(); document++) {
          for (IndexableField field : segment.storedFields().document(document)) {
            scan(
                name,
                field.binaryValue() == null
                    ? String.valueOf(field.stringValue())
                    : new String(BytesRef.deepCopyOf(field.binaryValue()).bytes, ISO_8859_1));
          }
        }
        for (FieldInfo field : segment.getFieldInfos()) {
          TermsEnum terms = Terms.getTerms(segment, field.name).iterator();
          for (BytesRef term; (term = terms.next()) != null; ) {
            scan(name, BytesRef.deepCopyOf(term).bytes);
          }
        }
      }
    }
  }

  private void scanValue(String name, byte[] value) {
    scan(name, value);
    try {
      Batch.decode(value, Integer.MAX_VALUE).forEach(edit -> scan(name, edit.toString()));
    } catch (MalformedException _) {
      // Most values are no batches.
    }
  }

  private void scan(String name, byte[] bytes) {
    // Without the zeros, so that UTF-16 matches too.
    scan(name, new String(bytes, ISO_8859_1).replace("\0", ""));
  }

  private void scan(String name, String text) {
    MARKED
        .matcher(text)
        .results()
        .forEach(it ->
            found
                .computeIfAbsent(it.group().toLowerCase(Locale.ROOT), _ -> new TreeSet<>())
                .add(name));
  }
}
