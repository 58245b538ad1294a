package org.quillhouse.sync.node.serving;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.returns.EditReturn;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Joins an [EditReturn] to the subscription of the laptop that has shown receipts.
final class ReturningLaptop implements EditReturn.Laptop {
  private final EditReturn edits;
  private final LaptopSubscriber subscriber;
  private final LaptopSubscriber.LaptopCaller session;
  private final ServedStory story;
  private final Consumer<Reply> replies;
  private final BiConsumer<List<Edit>, Runnable> beforeTaking;
  private long keptBytes;

  /// @param beforeTaking gets proven edits, and what takes them
  ReturningLaptop(
      LaptopSubscriber subscriber,
      LaptopSubscriber.LaptopCaller session,
      ServedStory story,
      NodeContext context,
      Consumer<Reply> replies,
      BiConsumer<List<Edit>, Runnable> beforeTaking) {
    this.beforeTaking = beforeTaking;
    this.replies = replies;
    this.subscriber = subscriber;
    this.session = session;
    this.story = story;
    edits = new EditReturn(subscriber.storyId(), story.replica(), context, this);
  }

  EditReturn edits() {
    return edits;
  }

  @Override
  public void release() {
    session.release(keptBytes);
    keptBytes = 0;
  }

  @Override
  public int subscriptionId() {
    return subscriber.id();
  }

  @Override
  public String user() {
    return session.caller();
  }

  @Override
  public void send(Reply reply) {
    replies.accept(reply);
  }

  @Override
  public void offer(List<Edit> returned) {
    beforeTaking.accept(
        returned,
        () -> {
          if (subscriber.isOpen()) {
            story.saver().offer(subscriber, story.replica().check(returned));
          }
        });
  }

  @Override
  public int verifiedSteps(Author author) {
    return subscriber.verified().count(author);
  }

  @Override
  public void onVerified(Author author, int count) {
    subscriber.verified().raiseTo(author, count);
  }

  @Override
  public void charge(long weight) {
    session.charge(weight);
  }

  @Override
  public boolean isOverRate() {
    return session.exceededLimit() != null;
  }

  @Override
  public boolean tryKeep(long bytes) {
    if (!session.tryKeep(bytes)) {
      subscriber.decline(Limit.KEPT_BYTES);
      return false;
    }
    keptBytes += bytes;
    return true;
  }

  @Override
  public boolean isOpen() {
    return subscriber.isOpen();
  }
}
