package org.quillhouse.trials.bench.relay;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.net.Transport;
import org.quillhouse.sync.Member;

/// One home of the relay, and its one thread.
///
/// It speaks the laptops' protocol over TLS. Every home decodes each edit, applies it to a real
/// `History`, compares its checksum and makes it durable. A key is acknowledged and shown only when
/// all three disks have it. There are no tokens, quotas, pledges, recovery, snapshots, guests or
/// search.
final class Relay extends SingleThreadIoEventLoop {
  private final NodeConfig config;
  private final RelayTuning tuning;
  private final RelayStreams streams;
  private final RelayWrites writes = new RelayWrites();
  private final Map<String, RelayStory> stories = new HashMap<>();
  private final List<RelayStory> withUnsentEdits = new ArrayList<>();
  private long polledAtNanos = System.nanoTime();

  Relay(NodeConfig config, RelayTuning tuning, RingLog log) {
    super(null, new DefaultThreadFactory("relay"), Transport.handlers());
    this.config = config;
    this.tuning = tuning;
    streams = new RelayStreams(config.members().indexOf(config.self()), this::story, log, this);
    // Held batches and heartbeats need turns even while nothing arrives.
    scheduleWithFixedDelay(() -> {}, 1, 1, TimeUnit.MILLISECONDS);
  }

  String name() {
    return config.self().name();
  }

  List<Member> members() {
    return config.members();
  }

  RelayTuning tuning() {
    return tuning;
  }

  RelayStreams streams() {
    return streams;
  }

  RelayWrites writes() {
    return writes;
  }

  RelayStory story(String id) {
    return stories.computeIfAbsent(id, RelayStory::new);
  }

  /// All three, beginning with the one that serves a small audience.
  List<String> homesOf(RelayStory story) {
    var names = new ArrayList<>(members().stream().map(Member::name).toList());
    Collections.rotate(names, Math.floorMod(story.hash >>> 32, RelayStreams.HOMES));
    return names;
  }

  void after(long millis, Runnable task) {
    schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  protected int runIo() {
    if (!writes.hasBacklog()) {
      LockSupport.parkNanos(polledAtNanos + tuning.turnNanos - System.nanoTime());
    }
    polledAtNanos = System.nanoTime();
    return super.runIo();
  }

  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || writes.hasBacklog();
  }

  @Override
  protected void afterRunningAllTasks() {
    try {
      endTurn(System.nanoTime());
    } catch (RuntimeException e) {
      RelayCommand.halt(e);
    }
  }

  private void endTurn(long nowNanos) {
    streams.forwardAndWrite();
    for (RelayStreams.Offer saved; (saved = streams.takeSaved()) != null; ) {
      if (saved.typist() != null) {
        saved.typist().acknowledge(saved.edits().getLast());
      }
      if (saved.story().onSaved(saved.edits())) {
        withUnsentEdits.add(saved.story());
      }
    }
    withUnsentEdits.removeIf(story -> story.sendIfDue(nowNanos, tuning));
    writes.endTurn(nowNanos);
  }
}
