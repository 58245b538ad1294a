package org.quillhouse.cli.archive;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// The versions of a story at which an operator can cut one user's edits off: one after each of the
/// user's bursts, in the order in which the node got them. The user's own clock is shown but orders
/// nothing, since it may lie.
///
/// A version's name, such as `12-a3f9`, is its place in the list and a hash of the steps up to it.
/// Homes can differ in that order, so a name that would mean other steps is not found.
final class UserCutPoints {
  private static final int SAMPLE_CHARACTERS = 60;

  /// What the user did between the version before and this one.
  static final class Burst {
    String name = "";
    long epochSeconds;
    long typed;
    long deleted;
    final StringBuilder sample = new StringBuilder();
    private final Map<Author, Integer> ends = new HashMap<>(1);

    private void add(Edit edit) {
      ends.put(edit.author(), edit.end());
      switch (edit) {
        case Edit.Insert insert -> {
          typed += insert.length();
          show(insert.text());
        }
        case Edit.Delete delete -> deleted += delete.length();
        case Edit.Field field -> show("[" + field.name() + "]");
        case Edit.SignOff _, Edit.Annotation _ -> {}
      }
    }

    /// A terminal would obey control characters.
    private void show(String text) {
      text.codePoints()
          .limit(Math.max(0, SAMPLE_CHARACTERS - sample.length()))
          .map(it ->
              Character.isISOControl(it) || Character.getType(it) == Character.FORMAT ? ' ' : it)
          .forEach(sample::appendCodePoint);
    }
  }

  private final List<Burst> bursts = new ArrayList<>();

  UserCutPoints(History history, String user) {
    for (Edit edit :
        history.lackingOf(
            history.authorsOf(user).stream().collect(Collectors.toMap(author -> author, _ -> 0)),
            Integer.MAX_VALUE)) {
      if (edit.stamp() != null || bursts.isEmpty()) {
        bursts.add(new Burst());
        bursts.getLast().epochSeconds = edit.stamp() == null ? 0 : edit.stamp().epochSeconds();
      }
      bursts.getLast().add(edit);
    }
    var counts = new HashMap<Author, Integer>();
    long sum = 0;
    for (int i = 0; i < bursts.size(); i++) {
      for (var end : bursts.get(i).ends.entrySet()) {
        Integer before = counts.put(end.getKey(), end.getValue());
        sum +=
            hash(end.getKey(), end.getValue()) - (before == null ? 0 : hash(end.getKey(), before));
      }
      bursts.get(i).name = "%d-%04x".formatted(i + 1, sum & 0xffff);
    }
  }

  List<Burst> bursts() {
    return bursts;
  }

  /// The user's steps up to the version of this name.
  Optional<Version> upTo(String name) {
    var counts = new HashMap<Author, Integer>();
    for (Burst burst : bursts) {
      counts.putAll(burst.ends);
      if (burst.name.equals(name)) {
        return Optional.of(Version.of(counts));
      }
    }
    return Optional.empty();
  }

  private static long hash(Author author, int count) {
    return Shards.hash(author.nonce() + " " + count);
  }
}
