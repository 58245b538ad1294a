package org.quillhouse.node.put;

import java.util.List;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;

/// An entry in a ledger of one [Part]'s turns.
sealed interface Turn {
  /// The issuer of the cluster that gave the turn, since backups copy ledgers too.
  long cluster();

  String spelled();

  /// The write that opens with the step `write` goes next, and is stored in the story.
  ///
  /// @param untilMillis the time of day until which others wait for the write before they cancel it
  record Taken(long cluster, long untilMillis, Id write) implements Turn {
    @Override
    public String spelled() {
      Author author = write.author();
      String step = write.number() == 0 ? "" : ":" + write.number();
      return cluster + " " + untilMillis + " " + author.nonce() + step + " " + author.user();
    }
  }

  /// A write that changed nothing. This entry is all that is stored of it.
  ///
  /// @param records how many of the part's records the story then had
  /// @param ownRecords how many of those were `user`'s
  record Unchanged(
      long cluster, int records, int ownRecords, String request, String text, String user)
      implements Turn {
    private static final String KIND = "unchanged";

    @Override
    public String spelled() {
      return String.join(
          " ", KIND, "" + cluster, "" + records, "" + ownRecords, request, text, user);
    }
  }

  /// Earliest first.
  static List<Turn> allIn(Ledger ledger) {
    return ledger.entries().stream().map(it -> parse(it.value())).toList();
  }

  /// Only nodes write entries, and a damaged one fails its story's digest before it gets here.
  static Turn parse(String entry) {
    if (entry.startsWith(Unchanged.KIND)) {
      String[] words = entry.split(" ", 7);
      return new Unchanged(
          Long.parseLong(words[1]),
          Integer.parseInt(words[2]),
          Integer.parseInt(words[3]),
          words[4],
          words[5],
          words[6]);
    }
    String[] words = entry.split(" ", 4);
    String[] id = words[2].split(":", 2);
    return new Taken(
        Long.parseLong(words[0]),
        Long.parseLong(words[1]),
        new Id(
            new Author(words[3], Long.parseLong(id[0])),
            id.length == 1 ? 0 : Integer.parseInt(id[1])));
  }
}
