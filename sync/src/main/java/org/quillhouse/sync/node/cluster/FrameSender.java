package org.quillhouse.sync.node.cluster;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.protocol.ClusterReply.Durable;
import org.quillhouse.sync.protocol.ClusterRequest.Frame;
import org.quillhouse.sync.protocol.ClusterRequest.ToPledge;
import org.quillhouse.sync.protocol.ClusterRequest.ToVote;
import org.quillhouse.sync.protocol.ReplicationReply.Votes;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.codec.MalformedException;

/// The sending end of one connection's [Frame]s. It remembers the vote that each record asks for,
/// and turns a bit of [Durable] back into the [Votes] that it stands for. So the rules see the same
/// messages in the same order as without frames. `VoteBits` is the other end.
final class FrameSender {
  private final List<ToVote> toVote = new ArrayList<>();
  private final List<ToPledge> toPledge = new ArrayList<>();

  /// From the record `oldest` on. Null once a bit has answered it.
  private final List<@Nullable Votes> askedFor = new ArrayList<>();

  private long oldest;

  /// @param last the vote for the last of the forwarded edits
  void add(ToVote record, Vote last) {
    toVote.add(record);
    askedFor.add(
        new Votes(
            record.forward().subscriptionId(), record.placement(), false, false, List.of(last)));
  }

  void add(ToPledge record) {
    toPledge.add(record);
    askedFor.add(
        new Votes(
            record.subscriptionId(), record.placement(), true, false, List.of(record.vote())));
  }

  boolean hasPledges() {
    return !toPledge.isEmpty();
  }

  void flush(Connection connection) {
    int records = toVote.size() + toPledge.size();
    if (records > 0) {
      connection.send(
          RequestCodec.encode(new Frame(oldest + askedFor.size() - records, toVote, toPledge)));
      toVote.clear();
      toPledge.clear();
    }
  }

  void expand(Durable durable, Consumer<Votes> each) {
    if (durable.received() < oldest || durable.received() > oldest + askedFor.size()) {
      throw new MalformedException("an answer to records that were not sent");
    }
    int received = (int) (durable.received() - oldest);
    BitSet bits = BitSet.valueOf(durable.bits());
    for (int bit = bits.length() - 1; bit >= 0; bit = bits.previousSetBit(bit - 1)) {
      Votes votes = bit < received ? askedFor.set(received - 1 - bit, null) : null;
      if (votes == null) {
        throw new MalformedException("a vote that was not asked for");
      }
      each.accept(votes);
    }
    if (received >= 2 * Durable.WINDOW) {
      askedFor.subList(0, received - Durable.WINDOW).clear();
      oldest += received - Durable.WINDOW;
    }
  }
}
