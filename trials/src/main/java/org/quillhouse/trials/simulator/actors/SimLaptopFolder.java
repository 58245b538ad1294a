package org.quillhouse.trials.simulator.actors;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.store.Storage;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimProcess;

/// A laptop's files. A power cut keeps any part of what was not synced, byte by byte and name by
/// name, as [Storage] warns that it may.
public final class SimLaptopFolder {
  private record Write(int offset, byte[] bytes) {}

  /// Takes `from` away if there is one, and makes `to` name `file` if there is one.
  private record Naming(@Nullable String from, String to, @Nullable File file) {
    void applyTo(Map<String, File> names) {
      if (from != null) {
        names.remove(from);
      }
      names.compute(to, (_, _) -> file);
    }
  }

  /// What is durable, and the changes since. `done` counts those that have become durable.
  private static final class File {
    byte[] durable = {};
    final Deque<Write> unsynced = new ArrayDeque<>();
    int done;
  }

  private final SeededRandom random;
  private final Map<String, File> names = new TreeMap<>();
  private final Map<String, File> durableNames = new TreeMap<>();
  private final Deque<Naming> unsyncedNames = new ArrayDeque<>();
  private int namingsDone;

  public SimLaptopFolder(SeededRandom random) {
    this.random = random;
  }

  SimLaptopFolder backUp() {
    var backup = new SimLaptopFolder(random.fork());
    names.forEach((name, file) ->
        backup.names.computeIfAbsent(name, _ -> new File()).durable = contentOf(file));
    backup.durableNames.putAll(backup.names);
    return backup;
  }

  public void cutPower() {
    unsyncedNames.stream().filter(_ -> random.nextBoolean()).forEach(n -> n.applyTo(durableNames));
    unsyncedNames.clear();
    names.clear();
    names.putAll(durableNames);
    for (File file : names.values()) {
      for (Write write : file.unsynced) {
        int length = write.bytes().length;
        if (random.oneIn(3)) {
          // Most of a long write is zeros, and a tear among those shows nothing.
          int to = Math.min(length, random.scaled(1, length + 1));
          int from = random.nextBoolean() ? 0 : random.nextInt(to + 1);
          var part = new Write(write.offset() + from, Arrays.copyOfRange(write.bytes(), from, to));
          file.durable = apply(part, file.durable);
        } else if (random.nextBoolean()) {
          file.durable = apply(write, file.durable);
        }
      }
      file.unsynced.clear();
    }
  }

  public Storage openFor(SimProcess process, int slowestMicros) {
    return new Handle(process, slowestMicros);
  }

  private void name(Naming naming) {
    naming.applyTo(names);
    unsyncedNames.add(naming);
  }

  private static byte[] contentOf(File file) {
    byte[] content = file.durable.clone();
    for (Write write : file.unsynced) {
      content = apply(write, content);
    }
    return content;
  }

  private static byte[] apply(Write write, byte[] content) {
    int end = write.offset() + write.bytes().length;
    byte[] result = end > content.length ? Arrays.copyOf(content, end) : content;
    System.arraycopy(write.bytes(), 0, result, write.offset(), write.bytes().length);
    return result;
  }

  private final class Handle implements Storage {
    private final SimProcess process;
    private final int slowestMicros;

    Handle(SimProcess process, int slowestMicros) {
      this.process = process;
      this.slowestMicros = slowestMicros;
    }

    @Override
    public void list(Consumer<List<String>> done) {
      var listed = new ArrayList<>(names.keySet());
      Collections.shuffle(listed, random);
      later(() -> done.accept(listed));
    }

    @Override
    public void read(String name, Consumer<byte[]> done) {
      byte[] content = contentOf(names.getOrDefault(name, new File()));
      later(() -> done.accept(content));
    }

    @Override
    public void write(String name, int offset, byte[] bytes) {
      if (!names.containsKey(name)) {
        name(new Naming(null, name, new File()));
      }
      existing(name).unsynced.add(new Write(offset, bytes));
    }

    @Override
    public void sync(String name, Runnable done) {
      File file = existing(name);
      int writes = file.done + file.unsynced.size();
      int namings = namingsDone + unsyncedNames.size();
      later(() -> {
        for (; file.done < writes; file.done++) {
          file.durable = apply(file.unsynced.remove(), file.durable);
        }
        for (; namingsDone < namings; namingsDone++) {
          unsyncedNames.remove().applyTo(durableNames);
        }
        done.run();
      });
    }

    @Override
    public void rename(String from, String to) {
      name(new Naming(from, to, existing(from)));
    }

    @Override
    public void delete(String name) {
      if (names.containsKey(name)) {
        name(new Naming(null, name, null));
      }
    }

    private File existing(String name) {
      return Objects.requireNonNull(names.get(name), "no such file");
    }

    private void later(Runnable answer) {
      process.after(random.scaled(20, slowestMicros), answer);
    }
  }
}
