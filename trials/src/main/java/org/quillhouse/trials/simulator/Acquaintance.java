package org.quillhouse.trials.simulator;

import java.util.List;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.wire.Replies;
import org.quillhouse.sync.wire.Reply;

/// The nodes that a laptop ought to know of in one life, going by the messages that reached it and
/// not by what it did with them.
final class Acquaintance {
  /// Enough for the slowest laptop's disk to finish one list and write the next.
  private static final long WRITE_MICROS = 1_500 * Timeline.MILLI;

  private List<Member> told = List.of();
  private List<Member> kept = List.of();

  /// What a crash or a backup at this moment must leave.
  Acquaintance onDisk() {
    var next = new Acquaintance();
    next.kept = kept.stream().filter(told::contains).toList();
    next.told = next.kept;
    return next;
  }

  boolean hasAny(List<String> urls) {
    return told.stream().map(Member::url).anyMatch(urls::contains);
  }

  Network overhear(Network network, Life life) {
    return (url, receiver) ->
        network.dial(
            url,
            new Receiver() {
              @Override
              public void onMessage(byte[] message) {
                hear(Replies.decode(message), life);
                receiver.onMessage(message);
              }

              @Override
              public void onPickedUp() {
                receiver.onPickedUp();
              }

              @Override
              public void onPartOfMessage() {
                receiver.onPartOfMessage();
              }

              @Override
              public void onClosed() {
                receiver.onClosed();
              }
            });
  }

  private void hear(Reply reply, Life life) {
    if (reply instanceof Reply.Welcome welcome) {
      learn(welcome.members(), life);
    } else if (reply instanceof Reply.Members(var members)) {
      learn(members, life);
    }
  }

  private void learn(List<Member> members, Life life) {
    told = members;
    life.after(WRITE_MICROS, () -> kept = members);
  }
}
