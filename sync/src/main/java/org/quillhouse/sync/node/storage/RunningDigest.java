package org.quillhouse.sync.node.storage;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.EditReader;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.KnownSteps;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.history.Version;

/// Adds up a story's edits, and keeps only how far each author has got.
final class RunningDigest implements Batch.Taker, KnownSteps {
  private final Checksum checksum;
  private final Map<Author, int[]> counts = new HashMap<>();
  private final Consumer<Edit> each;
  private long digest;
  private boolean hadRepeats;

  RunningDigest(Checksum checksum, Consumer<Edit> each) {
    this.each = each;
    this.checksum = checksum;
  }

  /// Counts these steps as added, though the sum leaves them out.
  void skip(Version steps) {
    steps.forEach((author, count) -> counts.put(author, new int[] {count}));
  }

  /// Says whether all of the batch was new.
  ///
  /// @throws MalformedException if it does not decode, or an edit comes before what it needs
  boolean add(byte[] batch) {
    hadRepeats = false;
    // A tail that was written in the middle of large pastes can have any weight.
    Batch.decode(batch, new AuthorTable(), Integer.MAX_VALUE, this);
    return !hadRepeats;
  }

  void addQuarantine(Author quarantined) {
    digest += checksum.of(quarantined);
  }

  /// Goes on from here, and leaves this sum as it is.
  RunningDigest fork(Consumer<Edit> eachFresh) {
    var fork = new RunningDigest(checksum, eachFresh);
    counts.forEach((author, count) -> fork.counts.put(author, count.clone()));
    fork.digest = digest;
    return fork;
  }

  boolean covers(RunningDigest other) {
    return other.counts.entrySet().stream().allMatch(it -> count(it.getKey()) >= it.getValue()[0]);
  }

  boolean covers(Version steps) {
    return steps.stream().allMatch(it -> count(it.getKey()) >= it.getValue());
  }

  long digest() {
    return digest;
  }

  @Override
  public int take(EditReader in) {
    Edit edit = in.edit();
    ApplyResult result = Prerequisites.check(edit, this);
    hadRepeats |= edit.number() < count(edit.author());
    if (result instanceof ApplyResult.Applied(Edit fresh)) {
      digest += checksum.of(fresh);
      each.accept(fresh);
      counts.computeIfAbsent(edit.author(), _ -> new int[1])[0] = edit.end();
    } else if (!(result instanceof ApplyResult.Duplicate)) {
      throw new MalformedException("an edit comes before what it needs");
    }
    return edit.weight();
  }

  @Override
  public int count(Author author) {
    int[] count = counts.get(author);
    return count == null ? 0 : count[0];
  }

  /// The digest covers what kind each step is.
  @Override
  public boolean areCharacters(Author author, int from, int to) {
    return true;
  }
}
