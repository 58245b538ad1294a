package org.quillhouse.trials.simulator.oracle;

import java.util.List;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SimProcess;

/// The nodes that a laptop ought to know of. It goes by the messages that reached the laptop, and
/// not by what the laptop did with them.
public final class MembersOracle {
  /// Enough for the slowest laptop's disk to finish one list and write the next.
  private static final long WRITE_MICROS = 1_500 * EventQueue.MILLI;

  private List<Member> told = List.of();
  private List<Member> kept = List.of();

  /// What a crash or a backup at this moment must leave.
  public MembersOracle onDisk() {
    var next = new MembersOracle();
    next.kept = kept.stream().filter(told::contains).toList();
    next.told = next.kept;
    return next;
  }

  public boolean hasAny(List<String> urls) {
    return told.stream().map(Member::url).anyMatch(urls::contains);
  }

  public Network observing(Network network, SimProcess process) {
    return (url, receiver) ->
        network.dial(
            url,
            new Receiver() {
              @Override
              public void onMessage(byte[] message) {
                hear(ReplyCodec.decode(message), process);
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

  private void hear(Reply reply, SimProcess process) {
    if (reply instanceof Reply.Welcome welcome) {
      learn(welcome.members(), process);
    } else if (reply instanceof Reply.Members(var members)) {
      learn(members, process);
    }
  }

  private void learn(List<Member> members, SimProcess process) {
    told = members;
    process.after(WRITE_MICROS, () -> kept = members);
  }
}
