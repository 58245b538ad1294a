package org.quillhouse.sync.node.replica;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Some of a story's authors, in no particular order. Every keystroke enters and leaves several
/// such sets, so none of that hashes or allocates: each [AuthorProgress] knows its place in each
/// set. So a story may have only one set of each [Kind].
public final class AuthorSet extends AbstractList<AuthorProgress> {
  public enum Kind {
    /// They have unsaved edits.
    UNSETTLED,
    /// More of them has been applied or saved since the story last settled.
    PROGRESSED,
    /// They have the votes for more than is saved.
    DECIDED,
    /// More of them is saved than the passive homes have been told.
    UNTOLD,
    /// They have steps that are not yet on their way to the disk.
    UNWRITTEN,
    /// They have such a pledge.
    PLEDGING,
    /// More of them is saved than their laptops here have been told.
    UNACKNOWLEDGED
  }

  private static final AuthorProgress[] NONE = {};

  private final Kind kind;

  /// Places from `size` on keep their last author, who lives as long as the story does anyway.
  private @Nullable AuthorProgress first;

  /// Those after the first. Most sets have one member at most, and never read this.
  private AuthorProgress[] others = NONE;

  private int size;

  public AuthorSet(Kind kind) {
    this.kind = kind;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public AuthorProgress get(int index) {
    return at(Objects.checkIndex(index, size));
  }

  public void include(AuthorProgress progress) {
    if (!includes(progress)) {
      if (size > 0 && size > others.length) {
        others = Arrays.copyOf(others, 2 * size);
      }
      modCount++;
      put(size++, progress);
    }
  }

  /// The last author takes its place.
  public void exclude(AuthorProgress progress) {
    if (includes(progress)) {
      modCount++;
      put(progress.placeIn(kind), at(--size));
    }
  }

  public boolean includes(AuthorProgress progress) {
    int place = progress.placeIn(kind);
    return place < size && at(place) == progress;
  }

  @Override
  public AuthorProgress removeLast() {
    AuthorProgress last = getLast();
    exclude(last);
    return last;
  }

  @Override
  public void clear() {
    modCount++;
    size = 0;
  }

  private void put(int place, AuthorProgress progress) {
    progress.setPlaceIn(kind, place);
    // The collector rescans an old object after any reference is stored in it, even the same one.
    if (place == 0 && first != progress) {
      first = progress;
    } else if (place > 0 && others[place - 1] != progress) {
      others[place - 1] = progress;
    }
  }

  private AuthorProgress at(int place) {
    return place == 0 ? Objects.requireNonNull(first) : others[place - 1];
  }
}
