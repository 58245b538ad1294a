package org.quillhouse.trials.simulator.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.world.Coverage;
import org.quillhouse.trials.simulator.world.SimSocket;
import org.quillhouse.trials.simulator.world.Violation;

/// Observes the node's end of a laptop's connection, and passes each reply to the [Oracle] at the
/// moment when the node sends it.
public final class MessageTap implements SimSocket.Observer {
  private static final class Subscription {
    final String story;
    final Oracle.Due due;
    Version has;
    boolean isWatch;
    AuthorTable authors = new AuthorTable();
    final AuthorTable offerAuthors = new AuthorTable();

    /// What an equivocator has offered here, and has not had acknowledged.
    final List<Edit> offered = new ArrayList<>();

    Subscription(Request.Open open, Oracle.Due due) {
      this.story = open.story();
      this.due = due;
      this.has = open.version();
    }
  }

  private final Coverage coverage;
  private final Oracle oracle;
  private final String node;
  private final Supplier<List<Member>> members;
  private final Function<String, List<byte[]>> copies;
  private final Map<Integer, Subscription> subscriptions = new HashMap<>();
  private String user = "";
  private List<Member> toldMembers = List.of();

  /// @param copies gives the batches of a story that the node has in memory
  public MessageTap(
      Oracle oracle,
      Coverage coverage,
      String node,
      Supplier<List<Member>> members,
      Function<String, List<byte[]>> copies) {
    this.copies = copies;
    this.coverage = coverage;
    this.oracle = oracle;
    this.node = node;
    this.members = members;
  }

  @Override
  public void onRequest(byte[] message) {
    Request request = RequestCodec.decode(message);
    if (request instanceof Request.Open open) {
      subscriptions.put(open.subscriptionId(), new Subscription(open, oracle.due(open.story())));
    } else if (request instanceof Request.Watch(int id, String story, _)) {
      var open = new Request.Open(id, story, Version.EMPTY);
      var watch = new Subscription(open, oracle.due(story));
      watch.isWatch = true;
      subscriptions.put(id, watch);
    } else if (request instanceof Request.Offer offer && ReferenceText.mayEquivocate(user)) {
      Subscription subscription = Objects.requireNonNull(subscriptions.get(offer.subscriptionId()));
      AuthorTable authors = offer.standalone() ? new AuthorTable() : subscription.offerAuthors;
      subscription.offered.addAll(Batch.decode(offer.batch(), authors, Protocol.MAX_BATCH_WEIGHT));
    }
  }

  @Override
  public void onReply(byte[] message) {
    Reply reply = ReplyCodec.decode(message);
    if (reply instanceof Reply.Welcome welcome) {
      user = welcome.user();
      toldMembers = welcome.members();
    } else if (reply instanceof Reply.Members(var latest)) {
      toldMembers = latest;
      coverage.count("sent: new members");
    } else if (reply instanceof Reply.Busy) {
      coverage.count("sent: busy");
    } else if (reply instanceof Reply.Pong) {
      Violation.unless(
          toldMembers.equals(members.get()), () -> node + " keeps new members from a laptop");
    } else if (reply instanceof Reply.OnSubscription onSubscription) {
      onReply(
          Objects.requireNonNull(subscriptions.get(onSubscription.subscriptionId())),
          onSubscription);
    }
  }

  /// An acknowledgement says that the very steps which this subscription offered are saved.
  private void publishOffered(Subscription subscription, Author author, int count) {
    List<Edit> acknowledged =
        subscription.offered.stream()
            .filter(edit -> edit.author().equals(author) && edit.number() < count)
            .sorted(Comparator.comparingInt(Edit::number))
            .map(edit -> edit.slice(edit.number(), Math.min(edit.end(), count)))
            .toList();
    subscription.offered.removeIf(edit -> edit.author().equals(author) && edit.end() <= count);
    oracle.onPublished(subscription.story, acknowledged, node);
  }

  /// A watch's stream may have gaps, so an equivocator's earlier steps may not have been sent to
  /// anybody. The node has then called its own copy of them saved too, and is held to that.
  private void publishAfterEarlierSteps(String story, Edit edit) {
    if (ReferenceText.mayEquivocate(edit.author())
        && edit.number() > oracle.reference(story).count(edit.author())) {
      oracle.onPublished(
          story, DiskContents.of(copies.apply(story)).steps(edit.author(), edit.number()), node);
    }
    oracle.onPublished(story, List.of(edit), node);
  }

  private void onReply(Subscription subscription, Reply.OnSubscription reply) {
    switch (reply) {
      case Reply.Saved saved -> {
        if (subscription.isWatch) {
          coverage.count("sent: an acknowledgement by a standby");
        }
        for (Reply.Ack ack : saved.acks()) {
          var author = new Author(user, ack.nonce());
          publishOffered(subscription, author, ack.count());
          oracle
              .reference(subscription.story)
              .checkWhole(author, ack.count(), node + "'s acknowledgement");
          oracle.onAcknowledged(subscription.story, author, ack.count(), node);
        }
      }
      case Reply.Chunk chunk -> {
        List<Edit> edits = Batch.decode(chunk.batch(), Protocol.MAX_BATCH_WEIGHT);
        oracle.onPublished(subscription.story, edits, node);
        subscription.has = subscription.has.with(edits);
        coverage.count(chunk.page() ? "sent: a page" : "sent: a chunk");
      }
      case Reply.Live live -> {
        oracle.checkCurrent(
            subscription.has, subscription.due, "an open of " + subscription.story + " on " + node);
        subscription.authors = new AuthorTable(live.authors());
      }
      case Reply.Edits edits when subscription.isWatch -> {
        coverage.count("sent: edits from a standby");
        Batch.decode(edits.batch(), Protocol.MAX_BATCH_WEIGHT)
            .forEach(edit -> publishAfterEarlierSteps(subscription.story, edit));
      }
      case Reply.Edits edits ->
          oracle.onPublished(
              subscription.story,
              Batch.decode(edits.batch(), subscription.authors, Protocol.MAX_BATCH_WEIGHT),
              node);
      case Reply.Refused refused ->
          coverage.count(refused.retryable() ? "sent: try again" : "sent: a refusal for good");
      case Reply.Reopen _ -> coverage.count("sent: reopen");
      case Reply.Elsewhere _ -> coverage.count("sent: go elsewhere");
      case Reply.Denied _ -> throw new Violation(node + " denies a user who is on the list");
      case Reply.Archived _ -> coverage.count("sent: archived");
      case Reply.Nearer _ -> coverage.count("sent: a nearer node");
      case Reply.Presences _ -> coverage.count("sent: company");
      case Reply.Uploaded _ -> coverage.count("sent: a part is uploaded");
      case Reply.Suspected _ -> coverage.count("sent: a suspicion");
      case Reply.Forked _ -> coverage.count("sent: forked");
      case Reply.Homes _, Reply.SignedOff _ -> {}
      // No backup is restored here, so no saved step may be lost (R8).
      case Reply.Lacks lacks -> throw new Violation(node + " says that steps are lost: " + lacks);
      case Reply.Fetch _,
          Reply.Returned _,
          ReplicationReply.Report _,
          ReplicationReply.Votes _,
          ReplicationReply.Flush _,
          ReplicationReply.Stale _,
          ReplicationReply.Dated _,
          ReplicationReply.SavedPage _,
          ReplicationReply.AccessRecords _,
          ReplicationReply.Differs _,
          ReplicationReply.Quarantined _,
          ReplicationReply.OverLimit _ ->
          throw new Violation(node + " tells a laptop " + reply);
    }
  }
}
