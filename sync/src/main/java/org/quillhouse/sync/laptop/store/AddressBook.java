package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// Keeps the cluster's members on a laptop's disk, since the servers that it is started with may
/// all have been replaced by then.
///
/// The file is one frame, and is replaced whole: a crash leaves the old list or the new one. It is
/// written only when the members change, and no edit waits for it.
public final class AddressBook {
  public static final String FILE = "members";
  private static final String DRAFT = FILE + ".draft";

  private final Storage storage;
  private final List<Runnable> closers = new ArrayList<>();
  private List<Member> latest = List.of();
  private List<Member> written = List.of();
  private boolean writing;

  public AddressBook(Storage storage) {
    this.storage = storage;
  }

  /// Gives what an earlier start remembered, unless a node has said something newer meanwhile.
  public void recall(Consumer<List<Member>> found) {
    storage.read(
        FILE,
        bytes -> {
          List<byte[]> frames = new FrameFile(storage, FILE).recover(bytes);
          if (latest.isEmpty() && !frames.isEmpty()) {
            latest =
                ValueCodecs.readList(new ByteReader(frames.getFirst()), ValueCodecs::readMember);
            written = latest;
            found.accept(latest);
          }
        });
  }

  public void remember(List<Member> members) {
    latest = members;
    if (!writing) {
      write();
    }
  }

  /// Runs `done` once the latest list is durable. Nothing is remembered after this.
  public void close(Runnable done) {
    if (writing) {
      closers.add(done);
    } else {
      done.run();
    }
  }

  private void write() {
    writing = !latest.equals(written);
    if (!writing) {
      closers.forEach(Runnable::run);
      return;
    }
    written = latest;
    var out = new ByteWriter();
    ValueCodecs.writeList(out, written, ValueCodecs::writeMember);
    storage.delete(DRAFT);
    var draft = new FrameFile(storage, DRAFT);
    draft.append(out.toBytes(), false);
    storage.sync(
        DRAFT,
        () -> {
          draft.renameTo(FILE);
          storage.sync(FILE, this::write);
        });
  }
}
