package org.quillhouse.node.search;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.codec.MalformedException;

/// Leaves out of one answer the stories whose sign-offs or access records are damaged on this disk.
/// Their shards are then not covered, so the next home is asked. For that answer's thread.
final class DamagedRows {
  private final Shards shards;
  private final Consumer<String> onDamage;
  private final BitSet spoiled = new BitSet();

  DamagedRows(Shards shards, Consumer<String> onDamage) {
    this.shards = shards;
    this.onDamage = onDamage;
  }

  /// Empty if `read` meets damage.
  <T> Optional<T> ifSound(String story, Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (MalformedException _) {
      spoiled.set(shards.of(story));
      onDamage.accept(story);
      return Optional.empty();
    }
  }

  boolean spares(int shard) {
    return !spoiled.get(shard);
  }
}
