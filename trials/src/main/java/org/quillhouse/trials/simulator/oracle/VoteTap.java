package org.quillhouse.trials.simulator.oracle;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.protocol.VoteKind;
import org.quillhouse.trials.simulator.world.Coverage;
import org.quillhouse.trials.simulator.world.SimSocket;
import org.quillhouse.trials.simulator.world.Violation;

/// Checks each vote that a home sends to one other node against that home's disk (R5). [Oracle]
/// misses one home's false votes, since two true copies remain.
///
/// It passes over pledges, since one of saved steps needs no write, and over equivocators, whose
/// steps a dispute can drop while a vote waits to be sent.
public final class VoteTap implements SimSocket.Observer {
  private final DurableState disk;
  private final Coverage coverage;
  private final String node;
  private final Map<Integer, String> stories = new HashMap<>();

  public VoteTap(DurableState disk, Coverage coverage, String node) {
    this.disk = disk;
    this.coverage = coverage;
    this.node = node;
  }

  @Override
  public void onRequest(byte[] message) {
    if (RequestCodec.decode(message) instanceof Request.Open open) {
      stories.put(open.subscriptionId(), open.story());
    }
  }

  @Override
  public void onReply(byte[] message) {
    if (ReplyCodec.decode(message) instanceof ReplicationReply.Votes sent
        && sent.kind() != VoteKind.PLEDGE) {
      String story = Objects.requireNonNull(stories.get(sent.subscriptionId()));
      DiskContents contents = disk.contentsOf(DiskLayout.storyPrefix(story));
      coverage.count("checked: a vote is on its disk");
      for (Vote vote : sent.votes()) {
        Violation.unless(
            ReferenceText.mayEquivocate(vote.author())
                || contents.count(vote.author()) >= vote.count(),
            () ->
                node
                    + " sends "
                    + vote
                    + " in "
                    + story
                    + ", and its disk has "
                    + contents.version());
      }
    }
  }
}
