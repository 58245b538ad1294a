package org.quillhouse.sync.laptop.store;

import java.util.Arrays;
import java.util.List;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;

/// A replacement. Its position is in the text as the splices before it have left that.
record TextSplice(Section section, int at, int deleted, String inserted) {
  int insertedCharacters() {
    return inserted.codePointCount(0, inserted.length());
  }

  /// Has `author` make `splices`: as one transaction if a node would take that, and otherwise in
  /// edits that it will take. They were then several edits to begin with.
  static void makeAll(Replica replica, List<TextSplice> splices, Author author, long epochSeconds) {
    long deleted = splices.stream().mapToLong(TextSplice::deleted).sum();
    long inserted = splices.stream().mapToLong(TextSplice::insertedCharacters).sum();
    long ranges =
        Arrays.stream(Section.values())
            .mapToLong(section -> replica.idsBetween(section, 0, replica.length(section)).size())
            .sum();
    // Each splice may cut one range in two, and adds an insert.
    if (deleted + inserted > 0
        && inserted <= Protocol.MAX_TRANSACTION_CHARACTERS
        && Math.min(deleted, ranges) + 2L * splices.size() <= Protocol.MAX_TRANSACTION_RANGES) {
      replica.beginTransaction((int) (deleted + inserted));
    }
    splices.forEach(splice -> splice.make(replica, author, epochSeconds));
  }

  private void make(Replica replica, Author author, long epochSeconds) {
    for (int rest = deleted; rest > 0; rest -= Protocol.MAX_TRANSACTION_RANGES) {
      int count = Math.min(rest, Protocol.MAX_TRANSACTION_RANGES);
      replica.delete(author, section, at, at + count, epochSeconds);
    }
    int characters = insertedCharacters();
    for (int done = 0, from = 0; done < characters; done += Protocol.MAX_TRANSACTION_CHARACTERS) {
      int count = Math.min(characters - done, Protocol.MAX_TRANSACTION_CHARACTERS);
      int to = inserted.offsetByCodePoints(from, count);
      replica.insert(author, section, at + done, inserted.substring(from, to), epochSeconds);
      from = to;
    }
  }
}
