package org.quillhouse.trials.bench.relay;

import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;
import tools.jackson.databind.json.JsonMapper;

/// A laptop's connection to the relay. It believes every token, and tells standbys nothing.
final class RelayLaptop extends RelaySocket {
  /// Up to this many readers are sent to one home, as a node's are.
  private static final int MAX_READERS_AT_ONE_HOME = 64;

  private static final long ADVICE_MILLIS = 1_000;

  /// One subscription, or one standby's watch.
  final class Reader {
    final int subscription;
    final RelayStory story;
    final AuthorTable offerAuthors = new AuthorTable();
    boolean isClosed;

    private Reader(int subscription, String id) {
      this.subscription = subscription;
      story = relay.story(id);
      readers.add(this);
    }

    void send(Reply reply) {
      RelayLaptop.this.send(reply);
    }

    void deliver(byte[] message, int audience) {
      add(message);
      relay.writes().flushLater(RelayLaptop.this, audience);
    }

    void acknowledge(Edit last) {
      var saved =
          new Reply.Saved(subscription, List.of(new Reply.Ack(last.author().nonce(), last.end())));
      if (relay.tuning().acknowledgesWithBatch) {
        add(ReplyCodec.encode(saved));
      } else {
        send(saved);
      }
    }
  }

  /// These three are for [RelayWrites].
  boolean awaitsFlush;

  boolean awaitsSlice;
  long sentAtNanos;

  private final Relay relay;
  private final List<Reader> readers = new ArrayList<>(1);

  RelayLaptop(Relay relay) {
    super(null);
    this.relay = relay;
  }

  @Override
  protected void onOpen(String requested) {
    relay.writes().add(this);
  }

  @Override
  protected Optional<String> answer(String requested) {
    return RelayPages.answer(relay, requested);
  }

  @Override
  protected void onMessage(byte[] message) {
    switch (RequestCodec.decode(message)) {
      case Request.Offer offer -> onOffer(reader(offer.subscriptionId()), offer);
      case Request.Ping ping -> send(new Reply.Pong(ping.id()));
      case Request.Hello hello -> welcome(hello.token());
      case Request.Open open ->
          open(new Reader(open.subscriptionId(), open.story()), open.version());
      case Request.Watch watch -> watch(new Reader(watch.subscriptionId(), watch.story()));
      case Request.Close close -> close(reader(close.subscriptionId()));
      // A key needs none of the others.
      default -> {}
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    List.copyOf(readers).forEach(this::close);
    relay.writes().remove(this);
  }

  private void send(Reply reply) {
    add(ReplyCodec.encode(reply));
    relay.writes().flushLater(this, 1);
  }

  private void welcome(String token) {
    byte[] claims = Base64.getUrlDecoder().decode(token.split("\\.", 3)[1]);
    String user = JsonMapper.shared().readTree(claims).path("sub").asString();
    send(
        new Reply.Welcome(
            Formats.PROTOCOL.newest(),
            relay.name(),
            user,
            UserRole.REPORTER,
            relay.members(),
            ClusterIdentity.NONE));
  }

  private void open(Reader reader, Version has) {
    List<String> homes = relay.homesOf(reader.story);
    send(new Reply.Homes(reader.subscription, homes));
    reader.story.open(reader, has);
    if (!homes.getFirst().equals(relay.name())) {
      relay.after(
          ADVICE_MILLIS,
          () -> {
            if (reader.story.readers.size() <= MAX_READERS_AT_ONE_HOME) {
              send(new Reply.Nearer(reader.subscription, homes.getFirst()));
            }
          });
    }
  }

  private void watch(Reader reader) {
    reader.isClosed = true;
  }

  /// A standby gets no heartbeats, as from a node.
  boolean isStandby() {
    return !readers.isEmpty() && readers.getLast().isClosed;
  }

  private void onOffer(Reader reader, Request.Offer offer) {
    if (!reader.isClosed) {
      AuthorTable authors = offer.standalone() ? new AuthorTable() : reader.offerAuthors;
      relay
          .streams()
          .offer(reader, Batch.decode(offer.batch(), authors, Protocol.MAX_BATCH_WEIGHT));
    }
  }

  private void close(Reader reader) {
    reader.isClosed = true;
    reader.story.readers.remove(reader);
    readers.remove(reader);
  }

  private Reader reader(int subscription) {
    for (Reader reader : readers) {
      if (reader.subscription == subscription) {
        return reader;
      }
    }
    throw new IllegalStateException("there is no subscription " + subscription);
  }
}
