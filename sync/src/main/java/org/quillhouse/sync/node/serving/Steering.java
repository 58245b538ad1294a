package org.quillhouse.sync.node.serving;

import java.util.Optional;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.sync.node.serving.Subscriber.State;
import org.quillhouse.sync.protocol.Reply;

/// Tells one laptop of a node that would serve its story better, and knows when to. [HomeAffinity]
/// chooses the node for a small story, and `AudienceSpreader` for a large one.
public final class Steering {
  private static final long LONG_AGO = Long.MIN_VALUE / 2;
  private static final int TYPIST_MILLIS = 60_000;

  /// Longer than the gap between two keys of a word.
  private static final int PAUSE_MILLIS = 300;

  private static final int LONGEST_WAIT_FOR_A_PAUSE_MILLIS = 3_000;

  private final LaptopSubscriber laptop;
  private final NodeContext context;
  private long offeredAtMillis = LONG_AGO;
  private long steeredAtMillis = LONG_AGO;

  Steering(LaptopSubscriber laptop, NodeContext context) {
    this.laptop = laptop;
    this.context = context;
  }

  public boolean isTypist() {
    return now() - offeredAtMillis < TYPIST_MILLIS;
  }

  /// A laptop may ignore advice, as while it has a doubt about its node, so it is asked again.
  public boolean isPossible() {
    return laptop.state() == State.LIVE
        && now() - steeredAtMillis > LONGEST_WAIT_FOR_A_PAUSE_MILLIS;
  }

  /// Advises the laptop to move, at its next pause, so that no key and no upload is on its way.
  public void steerTo(String node) {
    steeredAtMillis = now();
    steerAtAPause(node);
  }

  void onOffer() {
    offeredAtMillis = now();
  }

  /// A slow node passes a newcomer on at once, since the wait for its story may be long here.
  void onOpened(ServedStory story) {
    if (!story.peers().loads().of(context.name()).isWhole()) {
      story.homeAfterSlowness().ifPresent(home -> laptop.send(new Reply.Nearer(laptop.id(), home)));
    }
  }

  void onLive() {
    // At a random moment, so that laptops that failed over together do not all move again together.
    long waitMillis =
        context.random().nextLong(HomeAffinity.AFTER_MILLIS, 2L * HomeAffinity.AFTER_MILLIS);
    context.clock().schedule(waitMillis, this::suggestNearerHome);
  }

  private void steerAtAPause(String node) {
    if (!laptop.isOpen()) {
      return;
    }
    if (now() - offeredAtMillis >= PAUSE_MILLIS
        && !laptop.hasWaitingOffers()
        && laptop.held().isEmpty()
        && !isUploading()) {
      laptop.send(new Reply.Nearer(laptop.id(), node));
    } else if (now() - steeredAtMillis < LONGEST_WAIT_FOR_A_PAUSE_MILLIS) {
      context.clock().schedule(PAUSE_MILLIS / 3, () -> steerAtAPause(node));
    }
  }

  /// Only this node has the parts so far, however long the next one takes on a slow line.
  private boolean isUploading() {
    ServedStory story = laptop.story();
    return story != null && story.saver().hasPartsFrom(laptop);
  }

  private void suggestNearerHome() {
    ServedStory story = laptop.story();
    if (laptop.isOpen() && story != null) {
      Optional<String> home = story.nearerHome();
      if (home.isPresent()) {
        laptop.send(new Reply.Nearer(laptop.id(), home.get()));
      } else if (!story.loaded().isHome()) {
        // Only now does a guest know whether the story has a crowd.
        laptop.tellHomes();
      }
    }
  }

  private long now() {
    return context.clock().nowMillis();
  }
}
