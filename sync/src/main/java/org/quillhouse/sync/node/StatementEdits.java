package org.quillhouse.sync.node;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.story.HostedStory;
import org.quillhouse.sync.node.story.StoryCache;
import org.quillhouse.sync.protocol.Need;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// Writes statements into internal stories, as edits that this node makes itself and that are saved
/// like any other (R5). Each caller is answered exactly once, within 2.5 s. Callers limit how many
/// they have under way.
final class StatementEdits implements StatementLog {
  private static final int LOOK_AGAIN_MILLIS = 10;

  /// An audit's statement is looked for at growing intervals, and only then are the homes asked.
  private static final int FIRST_LOOK_MILLIS = 2;

  private static final int LAST_LOOK_MILLIS = 100;

  private static final int MAX_NEXT_IDS = 1_024;

  private final NodeContext context;
  private final StoryCache stories;
  private final OneOffReads reads;

  /// The next step of this node's author in each story, so that versions do not grow with each
  /// sign-off.
  private final SequencedMap<String, Id> nextIds = new LinkedHashMap<>();

  StatementEdits(NodeContext context, StoryCache stories, OneOffReads reads) {
    this.reads = reads;
    this.context = context;
    this.stories = stories;
  }

  @Override
  public void read(String story, Consumer<ReadResult<List<Edit.SignOff>>> asker) {
    reads.saved(story, it -> StatementLog.statementsIn(it.saved()), asker);
  }

  @Override
  public void append(String story, String statement, Consumer<Boolean> asker) {
    write(
        story,
        loaded -> {
          Id step = nextStep(loaded);
          return new Edit.SignOff(step.author(), step.number(), null, statement);
        },
        asker);
  }

  @Override
  public void add(String story, Edit.SignOff statement, Consumer<Boolean> asker) {
    write(story, _ -> statement, asker);
  }

  private void write(String story, Function<HostedStory, Edit> statement, Consumer<Boolean> asker) {
    if (!context.isReady()) {
      asker.accept(false);
      return;
    }
    var answer = new PendingAnswer<>(context, asker, false);
    if (Names.isAudit(story)) {
      readThenAdd(story, statement, answer);
    } else {
      stories.with(
          story,
          answer::isPending,
          loaded -> {
            if (answer.isPending()) {
              awaitSaved(loaded, addTo(loaded, statement), answer);
            }
          });
    }
  }

  private static Edit addTo(HostedStory story, Function<HostedStory, Edit> statement) {
    Edit edit = statement.apply(story);
    if (story.count(edit.author()) < edit.end()) {
      story.addOwn(edit);
    }
    return edit;
  }

  /// Writes as a laptop does, which takes a round trip longer. A probe that found the edit unsaved
  /// would have each passive home subscribe to the others, and audits have hundreds a second.
  private void readThenAdd(
      String id, Function<HostedStory, Edit> statement, PendingAnswer<Boolean> answer) {
    Runnable startOver = () -> readThenAdd(id, statement, answer);
    stories.with(
        id,
        answer::isPending,
        story -> {
          Runnable add =
              () -> {
                if (story.isDropped() || story.loaded().residency().isLeaving()) {
                  startOver.run();
                } else if (answer.isPending()) {
                  awaitVotes(story, addTo(story, statement), answer, FIRST_LOOK_MILLIS);
                }
              };
          answer.awaitReadQuorum(
              story,
              Need.REQUEST,
              () -> {
                answer.endWait();
                // The quorum is met while the story settles.
                context.clock().schedule(0, add);
              },
              startOver);
        });
  }

  private void awaitVotes(HostedStory story, Edit edit, PendingAnswer<Boolean> answer, int millis) {
    if (millis > LAST_LOOK_MILLIS || story.isDropped() || isSaved(story, edit)) {
      awaitSaved(story, edit, answer);
    } else {
      context.clock().schedule(millis, () -> awaitVotes(story, edit, answer, millis + millis / 2));
    }
  }

  /// A read's probes reach the homes after the edit does, so the read quorum is usually met just as
  /// the edit is saved.
  private void awaitSaved(HostedStory story, Edit edit, PendingAnswer<Boolean> answer) {
    if (isSaved(story, edit)) {
      answer.give(true);
    } else if (story.isDropped()) {
      // The edit may have reached the homes, so it is looked for and not made again.
      stories.with(story.id(), answer::isPending, loaded -> awaitSaved(loaded, edit, answer));
    } else {
      answer.awaitReadQuorum(
          story,
          Need.REQUEST,
          () -> onReadQuorum(story, edit, answer),
          () -> awaitSaved(story, edit, answer));
    }
  }

  private void onReadQuorum(HostedStory story, Edit edit, PendingAnswer<Boolean> answer) {
    if (isSaved(story, edit)) {
      answer.give(true);
    } else {
      context.clock().schedule(LOOK_AGAIN_MILLIS, () -> awaitSaved(story, edit, answer));
    }
  }

  /// A replica that has lost this author's last step gets a new author, so no id is used twice.
  private Id nextStep(HostedStory story) {
    Id step = nextIds.remove(story.id());
    if (step == null || story.count(step.author()) != step.number()) {
      step = new Id(new Author(USER, context.random().nextLong()), 0);
    }
    nextIds.putLast(story.id(), new Id(step.author(), step.number() + 1));
    if (nextIds.size() > MAX_NEXT_IDS) {
      nextIds.pollFirstEntry();
    }
    return step;
  }

  private static boolean isSaved(HostedStory story, Edit edit) {
    return story.saved().editsOf(edit.author(), edit.number(), edit.end()).contains(edit);
  }
}
