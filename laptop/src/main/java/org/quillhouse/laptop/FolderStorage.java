package org.quillhouse.laptop;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.store.Storage;

/// A laptop's [Storage] in a real folder, worked on by threads that many laptops share.
///
/// One thread at a time takes this laptop's calls in order. At a sync it hands the rest to another,
/// so that a slow fsync does not keep later edits in this process, where `kill -9` would lose them.
/// No file stays open between calls: thousands of laptops would run out of descriptors.
final class FolderStorage implements Storage {
  private interface Work {
    void run() throws IOException;
  }

  private sealed interface Call {}

  private record InOrder(Work work) implements Call {}

  private record Sync(String file, Runnable done) implements Call {}

  private final Path folder;
  private final Executor threads;
  private final Executor loop;
  private final Consumer<IOException> onFailure;
  private final ArrayDeque<Call> calls = new ArrayDeque<>();

  // Counts of changes to the folder's entries, and of those fsynced. They start unequal, since the
  // last process may have died before it fsynced the folder.
  private final AtomicLong namesChanged = new AtomicLong(1);
  private final AtomicLong namesSynced = new AtomicLong();

  private boolean working;
  private volatile boolean failed;

  FolderStorage(Path folder, Executor threads, Executor loop, Consumer<IOException> onFailure) {
    this.folder = folder.toAbsolutePath();
    this.threads = threads;
    this.loop = loop;
    this.onFailure = onFailure;
  }

  @Override
  public void list(Consumer<List<String>> done) {
    inOrder(() -> {
      try (var files = Files.list(folder)) {
        List<String> names = files.map(file -> file.getFileName().toString()).toList();
        loop.execute(() -> done.accept(names));
      }
    });
  }

  @Override
  public void read(String file, Consumer<byte[]> done) {
    inOrder(() -> {
      Path path = folder.resolve(file);
      byte[] bytes = Files.notExists(path) ? new byte[0] : Files.readAllBytes(path);
      loop.execute(() -> done.accept(bytes));
    });
  }

  @Override
  public void write(String file, int offset, byte[] bytes) {
    inOrder(() -> {
      try (var out = new RandomAccessFile(folder.resolve(file).toFile(), "rw")) {
        out.seek(offset);
        out.write(bytes);
      }
      if (offset == 0) {
        namesChanged.incrementAndGet();
      }
    });
  }

  @Override
  public void sync(String file, Runnable done) {
    add(new Sync(file, done));
  }

  @Override
  public void rename(String from, String to) {
    inOrder(() -> {
      Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
      namesChanged.incrementAndGet();
    });
  }

  @Override
  public void delete(String file) {
    inOrder(() -> {
      if (Files.deleteIfExists(folder.resolve(file))) {
        namesChanged.incrementAndGet();
      }
    });
  }

  private void inOrder(Work work) {
    add(new InOrder(work));
  }

  private synchronized void add(Call call) {
    if (!failed) {
      calls.add(call);
      if (!working) {
        working = true;
        threads.execute(this::work);
      }
    }
  }

  private synchronized @Nullable Call next() {
    Call call = failed ? null : calls.poll();
    working = call != null;
    return call;
  }

  private synchronized void handOver() {
    working = !calls.isEmpty();
    if (working) {
      threads.execute(this::work);
    }
  }

  private void work() {
    try {
      for (Call call = next(); call != null; call = next()) {
        switch (call) {
          case InOrder(Work work) -> work.run();
          case Sync(String file, Runnable done) -> {
            syncNow(file);
            if (!failed) {
              loop.execute(done);
            }
            return;
          }
        }
      }
    } catch (IOException e) {
      // A second fsync can succeed without writing the lost pages, so there is no retrying.
      failed = true;
      loop.execute(() -> onFailure.accept(e));
    }
  }

  private void syncNow(String file) throws IOException {
    long names = namesChanged.get();
    try (var channel = FileChannel.open(folder.resolve(file), StandardOpenOption.WRITE)) {
      handOver();
      channel.force(false);
    }
    long synced = namesSynced.get();
    if (synced < names) {
      syncFolder(folder);
      if (synced == 0 && folder.getParent() != null) {
        syncFolder(folder.getParent());
      }
      namesSynced.accumulateAndGet(names, Math::max);
    }
  }

  private static void syncFolder(Path path) throws IOException {
    try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
