package org.quillhouse.text.history;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.DecodedPage;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Unicode;

/// A version vector: for each author, how many steps a replica has, with no gap. Immutable.
///
/// Authors are sorted and no count is zero, so equal versions have equal bytes. A look-up costs
/// O(log authors); everything else is linear.
public final class Version {
  public static final Version EMPTY = new Version(new Author[0], new int[0]);

  private static final int FEW_EDITS = 64;

  private final Author[] authors;
  private final int[] counts;

  Version(Author[] sortedAuthors, int[] counts) {
    this.authors = sortedAuthors;
    this.counts = counts;
  }

  public static Version of(Map<Author, Integer> counts) {
    var entries =
        counts.entrySet().stream()
            .filter(entry -> entry.getValue() != 0)
            .sorted(Map.Entry.comparingByKey())
            .toList();
    var version = new Version(new Author[entries.size()], new int[entries.size()]);
    for (int i = 0; i < entries.size(); i++) {
      int count = entries.get(i).getValue();
      checkArgument(0 < count && count <= Id.MAX_STEPS, "a count is out of range");
      version.authors[i] = entries.get(i).getKey();
      version.counts[i] = count;
    }
    return version;
  }

  /// How far `edits` take each of their authors. It is quickest for the few of live typing.
  public static Version endsOf(List<? extends Edit> edits) {
    if (edits.size() > FEW_EDITS) {
      return EMPTY.with(edits);
    }
    var authors = new Author[edits.size()];
    var counts = new int[edits.size()];
    int size = 0;
    for (Edit edit : edits) {
      int at = Arrays.binarySearch(authors, 0, size, edit.author());
      if (at < 0) {
        at = ~at;
        System.arraycopy(authors, at, authors, at + 1, size - at);
        System.arraycopy(counts, at, counts, at + 1, size++ - at);
        authors[at] = edit.author();
        counts[at] = 0;
      }
      counts[at] = Math.max(counts[at], edit.end());
    }
    return size == authors.length
        ? new Version(authors, counts)
        : new Version(Arrays.copyOf(authors, size), Arrays.copyOf(counts, size));
  }

  /// How far `page` takes each of its authors.
  public static Version endsOf(DecodedPage page) {
    var version = new Version(page.writers(), new int[page.writers().length]);
    Arrays.setAll(version.counts, page::endOfWriter);
    return version;
  }

  /// The number of authors.
  public int size() {
    return authors.length;
  }

  /// In the order of the authors.
  public void forEach(ObjIntConsumer<Author> each) {
    for (int i = 0; i < authors.length; i++) {
      each.accept(authors[i], counts[i]);
    }
  }

  public int count(Author author) {
    int i = Arrays.binarySearch(authors, author);
    return i < 0 ? 0 : counts[i];
  }

  /// Whether this has every step that `other` has.
  public boolean covers(Version other) {
    int mine = 0;
    for (int i = 0; i < other.authors.length; i++) {
      while (mine < authors.length && !authors[mine].equals(other.authors[i])) {
        mine++;
      }
      if (mine == authors.length || counts[mine] < other.counts[i]) {
        return false;
      }
    }
    return true;
  }

  /// This version with each count raised to the end of that author's `edits`.
  public Version with(List<? extends Edit> edits) {
    int[] raised = counts.clone();
    var newcomers = new HashMap<Author, Integer>();
    for (Edit edit : edits) {
      int i = Arrays.binarySearch(authors, edit.author());
      if (i >= 0) {
        raised[i] = Math.max(raised[i], edit.end());
      } else {
        newcomers.merge(edit.author(), edit.end(), Math::max);
      }
    }
    var version = new Version(authors, raised);
    return newcomers.isEmpty() ? version : version.union(of(newcomers));
  }

  /// The higher count for each author.
  public Version union(Version other) {
    var allAuthors = new Author[authors.length + other.authors.length];
    var allCounts = new int[allAuthors.length];
    int size = 0;
    for (int mine = 0, theirs = 0; mine < authors.length || theirs < other.authors.length; size++) {
      int order =
          mine == authors.length
              ? 1
              : theirs == other.authors.length
                  ? -1
                  : authors[mine].compareTo(other.authors[theirs]);
      allAuthors[size] = order <= 0 ? authors[mine] : other.authors[theirs];
      allCounts[size] =
          Math.max(order <= 0 ? counts[mine++] : 0, order >= 0 ? other.counts[theirs++] : 0);
    }
    return new Version(Arrays.copyOf(allAuthors, size), Arrays.copyOf(allCounts, size));
  }

  /// This version if it is written in at most `maxBytes`, and otherwise a part of it that is. The
  /// part keeps the authors of `users` first, in that order, and then those with the most steps.
  public Version within(int maxBytes, String... users) {
    if (Arrays.stream(authors).mapToLong(Version::mostBytesFor).sum() <= maxBytes) {
      return this;
    }
    List<String> lastFirst = List.of(users).reversed();
    Comparator<Map.Entry<Author, Integer>> leastWanted =
        Comparator.comparingInt(
                (Map.Entry<Author, Integer> it) -> lastFirst.indexOf(it.getKey().user()))
            .thenComparing(Map.Entry::getValue);
    var kept = new HashMap<Author, Integer>();
    long bytes = 0;
    for (var entry : stream().sorted(leastWanted.reversed()).toList()) {
      bytes += mostBytesFor(entry.getKey());
      if (bytes <= maxBytes) {
        kept.put(entry.getKey(), entry.getValue());
      }
    }
    return of(kept);
  }

  /// @param equal gives an author that is equal to its argument
  Version withAuthors(UnaryOperator<Author> equal) {
    return new Version(Arrays.stream(authors).map(equal).toArray(Author[]::new), counts);
  }

  /// The name after its length, the nonce and the count.
  private static int mostBytesFor(Author author) {
    return 2 + Unicode.utf8Bytes(author.user()) + Long.BYTES + 5;
  }

  /// A copy of the counts, in the order of their authors.
  public Map<Author, Integer> counts() {
    var map = LinkedHashMap.<Author, Integer>newLinkedHashMap(authors.length);
    for (int i = 0; i < authors.length; i++) {
      map.put(authors[i], counts[i]);
    }
    return Collections.unmodifiableMap(map);
  }

  /// The same with no copy, for a caller who may stop early.
  public Stream<Map.Entry<Author, Integer>> stream() {
    return IntStream.range(0, authors.length).mapToObj(i -> Map.entry(authors[i], counts[i]));
  }

  public boolean isEmpty() {
    return authors.length == 0;
  }

  public void write(ByteWriter out) {
    out.writeVarint(authors.length);
    for (int i = 0; i < authors.length; i++) {
      out.writeAuthor(authors[i]);
      out.writeVarint(counts[i]);
    }
  }

  public static Version read(ByteReader in) {
    int size = in.readCount();
    var version = new Version(new Author[size], new int[size]);
    for (int i = 0; i < size; i++) {
      version.authors[i] = in.readAuthor();
      version.counts[i] = in.readInt();
      if (version.counts[i] == 0 || version.counts[i] > Id.MAX_STEPS) {
        throw new MalformedException("a count is out of range");
      }
      if (i > 0 && version.authors[i - 1].compareTo(version.authors[i]) >= 0) {
        throw new MalformedException("a version's authors are out of order");
      }
    }
    return version;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Version that
        && Arrays.equals(counts, that.counts)
        && Arrays.equals(authors, that.authors);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(authors) + Arrays.hashCode(counts);
  }

  @Override
  public String toString() {
    return counts().toString();
  }
}
