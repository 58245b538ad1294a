package org.quillhouse.trials.bench.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Edit;

/// The relay's replication. Each home sends one stream of all the offers that it took, so a vote is
/// three numbers for a whole packet: how much of each stream is on this disk. An offer is saved
/// when all three disks have it.
final class RelayStreams {
  static final int HOMES = 3;

  private static final Checksum CHECKSUM = new Checksum(42);

  /// @param arrival its place among the offers of all streams on this home
  /// @param typist null unless this home took it
  record Offer(
      long position,
      long arrival,
      RelayStory story,
      List<Edit> edits,
      RelayLaptop.@Nullable Reader typist) {}

  private final int self;
  private final Function<String, RelayStory> stories;
  private final RingLog log;
  private final Executor loop;
  private final Executor disk = Executors.newSingleThreadExecutor();
  private final List<Link> links = new CopyOnWriteArrayList<>();
  private final List<ArrayDeque<Offer>> unsaved =
      Stream.generate(ArrayDeque<Offer>::new).limit(HOMES).toList();
  private final long[] applied = new long[HOMES];

  /// For each home, how much of each stream is on its disk.
  private final long[][] durable = new long[HOMES][HOMES];

  private ByteWriter unforwarded = new ByteWriter();
  private List<RingLog.Entry> unwritten = new ArrayList<>();
  private boolean isWriting;
  private boolean owesVote;
  private long arrivals;
  private int numberedStories;

  RelayStreams(int self, Function<String, RelayStory> stories, RingLog log, Executor loop) {
    this.self = self;
    this.stories = stories;
    this.log = log;
    this.loop = loop;
  }

  RelaySocket newLink(boolean dialled) {
    return new Link(dialled);
  }

  boolean isLinked() {
    return links.size() == HOMES - 1;
  }

  void offer(RelayLaptop.Reader typist, List<Edit> edits) {
    RelayStory story = typist.story;
    if (story.number < 0) {
      story.number = numberedStories++;
      unforwarded.writeVarint(story.number);
      unforwarded.writeString(story.id);
    } else {
      unforwarded.writeVarint(story.number);
    }
    byte[] batch = Batch.encode(edits, story.authorsOn(self));
    unforwarded.writeBytes(batch);
    unforwarded.writeLong(admit(self, story, edits, batch, typist));
  }

  /// Sends one packet to each peer, and begins one write.
  void forwardAndWrite() {
    if (owesVote || unforwarded.size() > 0) {
      tellPeers();
    }
    if (!isWriting && !unwritten.isEmpty()) {
      commit();
    }
  }

  /// Of the offers that are saved, the one that came first, so that none precedes its parent.
  @Nullable Offer takeSaved() {
    ArrayDeque<Offer> first = null;
    for (int stream = 0; stream < HOMES; stream++) {
      Offer head = unsaved.get(stream).peek();
      long saved = Math.min(durable[0][stream], Math.min(durable[1][stream], durable[2][stream]));
      if (head != null
          && head.position() <= saved
          && (first == null || head.arrival() < first.element().arrival())) {
        first = unsaved.get(stream);
      }
    }
    return first == null ? null : first.remove();
  }

  /// Returns the edits' checksum.
  private long admit(
      int stream,
      RelayStory story,
      List<Edit> edits,
      byte[] batch,
      RelayLaptop.@Nullable Reader typist) {
    story.apply(edits);
    unwritten.add(new RingLog.Entry(story.hash, batch));
    unsaved.get(stream).add(new Offer(++applied[stream], arrivals++, story, edits, typist));
    long checksum = 0;
    for (Edit edit : edits) {
      checksum += CHECKSUM.of(edit);
    }
    return checksum;
  }

  private void tellPeers() {
    var out = new ByteWriter();
    out.writeByte(self);
    for (long position : durable[self]) {
      out.writeVarint(position);
    }
    out.writeBytes(unforwarded.toBytes());
    byte[] packet = out.toBytes();
    unforwarded = new ByteWriter();
    owesVote = false;
    for (Link link : links) {
      link.add(packet);
      link.flush();
    }
  }

  private void commit() {
    List<RingLog.Entry> entries = unwritten;
    long[] reached = applied.clone();
    unwritten = new ArrayList<>();
    isWriting = true;
    disk.execute(() -> {
      try {
        log.commit(entries);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      loop.execute(() -> {
        durable[self] = reached;
        isWriting = false;
        owesVote = true;
      });
    });
  }

  /// The one connection to another home.
  private final class Link extends RelaySocket {
    private final List<RelayStory> byNumber = new ArrayList<>();

    Link(boolean dialled) {
      super(dialled ? "/" : null);
    }

    @Override
    protected void onOpen(String requested) {
      links.add(this);
    }

    @Override
    protected void onMessage(byte[] message) {
      var in = new ByteReader(message);
      int from = in.readByte();
      for (int stream = 0; stream < HOMES; stream++) {
        durable[from][stream] = in.readVarint();
      }
      for (var offers = new ByteReader(in.readBytes()); offers.hasMore(); ) {
        int number = offers.readInt();
        if (number == byNumber.size()) {
          byNumber.add(stories.apply(offers.readString()));
        }
        RelayStory story = byNumber.get(number);
        byte[] batch = offers.readBytes();
        List<Edit> edits = Batch.decode(batch, story.authorsOn(from), Protocol.MAX_BATCH_WEIGHT);
        if (admit(from, story, edits, batch, null) != offers.readLong()) {
          throw new IllegalStateException("two homes' checksums differ in " + story.id);
        }
      }
    }
  }
}
