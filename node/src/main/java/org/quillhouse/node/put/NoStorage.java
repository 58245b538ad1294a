package org.quillhouse.node.put;

import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.laptop.store.Storage;

/// A laptop's folder that starts empty and keeps nothing. A put needs none, since all that a repeat
/// must know is in the story itself.
record NoStorage(Clock clock) implements Storage {
  @Override
  public void list(Consumer<List<String>> done) {
    clock.schedule(0, () -> done.accept(List.of()));
  }

  @Override
  public void read(String file, Consumer<byte[]> done) {
    clock.schedule(0, () -> done.accept(new byte[0]));
  }

  @Override
  public void write(String file, int offset, byte[] bytes) {}

  @Override
  public void sync(String file, Runnable done) {
    clock.schedule(0, done);
  }

  @Override
  public void rename(String from, String to) {}

  @Override
  public void delete(String file) {}
}
