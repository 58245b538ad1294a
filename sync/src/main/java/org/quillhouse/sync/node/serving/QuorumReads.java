package org.quillhouse.sync.node.serving;

import java.util.LinkedHashMap;
import java.util.Map;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.ReadQuorum;
import org.quillhouse.sync.node.saving.StorySaver;
import org.quillhouse.sync.protocol.Need;

/// The opens and one-off reads of one story that wait for its [ReadQuorum] (R10).
public final class QuorumReads {
  /// A one-off read, and what it does if the story is dropped.
  private record WaitingRead(Need need, Runnable onDropped) {}

  private final LoadedStory story;
  private final ReadQuorum readQuorum;
  private final Upstreams upstreams;
  private final StorySaver saver;
  private final Clock clock;
  private final Map<ReadQuorum.Ticket, WaitingRead> reads = new LinkedHashMap<>();

  public QuorumReads(
      LoadedStory story,
      ReadQuorum readQuorum,
      Upstreams upstreams,
      StorySaver saver,
      Clock clock) {
    this.story = story;
    this.readQuorum = readQuorum;
    this.upstreams = upstreams;
    this.saver = saver;
    this.clock = clock;
  }

  /// Runs `onPass` once the saved history has all that was acknowledged anywhere before now.
  ///
  /// @return what cancels the wait
  public Runnable whenCurrent(Runnable onPass) {
    ReadQuorum.Ticket ticket = awaitReadQuorum(onPass);
    return () -> readQuorum.withdraw(ticket);
  }

  /// The same for a one-off read, which has no subscription to reopen if the story leaves memory.
  ///
  /// @param onDropped runs in that case, and should ask for the story again
  /// @return what ends the wait, which must be run whatever the outcome
  public Runnable whenCurrent(Need need, Runnable onPass, Runnable onDropped) {
    // A script reads what it has just written, and a probe that found it unsaved would wake each
    // passive home.
    saver.tellSaved();
    ReadQuorum.Ticket ticket = awaitReadQuorum(onPass);
    reads.put(ticket, new WaitingRead(need, onDropped));
    return () -> {
      reads.remove(ticket);
      readQuorum.withdraw(ticket);
    };
  }

  /// Answers those that two homes' reports now allow.
  public void check() {
    readQuorum.check();
  }

  /// The homes may have changed, so those that wait must hear from two homes anew.
  public void forgetReports() {
    readQuorum.forgetReports();
  }

  public boolean isEmpty() {
    return readQuorum.isEmpty();
  }

  /// The greatest need of a one-off read.
  public Need need() {
    return reads.values().stream().map(WaitingRead::need).reduce(Need.NONE, Need::max);
  }

  public void onDropped() {
    // Later, since the shard may be half-way through the change that drops the story.
    reads.values().forEach(read -> clock.schedule(0, read.onDropped()));
  }

  private ReadQuorum.Ticket awaitReadQuorum(Runnable onPass) {
    story.residency().use();
    upstreams.setAwaited(true);
    saver.hurry();
    return readQuorum.await(
        upstreams.probeAll(),
        () -> {
          story.access().onCurrent();
          onPass.run();
        });
  }
}
