package org.quillhouse.sync.node.serving;

import java.util.List;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Puts back an embargo that somebody below an editor has shortened.
///
/// The change is not refused. A reporter who was offline can make one unawares, and a refusal would
/// strand all the words that they typed after it.
record EmbargoRestorer(ServedStory story, NodeContext context, Edit.Field change) {
  private static final String USER = "(embargo)";
  private static final int CHECK_MILLIS = 5;

  /// Call it for each offer of a user who is no editor. Only the last change in it can stand.
  static void watch(
      List<Edit> offered, ServedStory story, NodeContext context, LaptopSubscriber sender) {
    for (int i = offered.size() - 1; i >= 0; i--) {
      if (offered.get(i) instanceof Edit.Field field && field.name().equals(Embargoes.FIELD)) {
        new EmbargoRestorer(story, context, field).checkIn(CHECK_MILLIS, sender);
        return;
      }
    }
  }

  private void checkIn(long millis, LaptopSubscriber sender) {
    context
        .clock()
        .schedule(
            millis,
            () -> {
              if (story.loaded().isDropped()) {
                return;
              }
              if (story.replica().saved().count(change.author()) >= change.end()) {
                restore();
              } else if (sender.isOpen() || story.replica().awaitsSave(change)) {
                checkIn(millis + millis / 4, sender);
              }
            });
  }

  /// The user may have made several changes in a row, so this looks back to the last of another's.
  private void restore() {
    History saved = story.replica().saved();
    String latest = "";
    for (Edit.Field earlier : saved.fieldChanges().reversed()) {
      if (earlier.name().equals(Embargoes.FIELD)) {
        latest =
            Embargoes.endOf(earlier.value()).isAfter(Embargoes.endOf(latest))
                ? earlier.value()
                : latest;
        if (!earlier.author().user().equals(change.author().user())) {
          break;
        }
      }
    }
    long now = context.clock().epochMillis();
    if (Embargoes.isShortened(latest, saved.fields().getOrDefault(Embargoes.FIELD, ""), now)) {
      var author = new Author(USER, context.random().nextLong());
      story.saver().addOwn(saved.nextField(author, Embargoes.FIELD, latest, now / 1000));
    }
  }
}
