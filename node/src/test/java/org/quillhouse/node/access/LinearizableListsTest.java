package org.quillhouse.node.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.RacingRequests.Calls;
import org.quillhouse.node.http.WriteOracle;
import org.quillhouse.node.http.WriteOracle.Answer;
import org.quillhouse.node.http.WriteOracle.Request;
import org.quillhouse.node.http.WriteOracle.Verb;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;

/// A value here is the one user on a story's list, or empty for an open story.
class LinearizableListsTest {
  private static final Request GET = new Request(Verb.GET, "ana", WriteOracle.NO_TAG, "");

  @Test
  void changesOfAListFitOneOrderHoweverTheyAreDelayedRepeatedOrStranded() {
    WriteOracle.check(WriteOracle.Kind.LIST, MemoryStory::new);
  }

  @Test
  void aHandoverThatOnlyADeadNodeHasDoesNotNarrowALaterOne() {
    var story = new MemoryStory(new Random(1));
    var stranded = new ArrayList<Supplier<?>>();
    Calls dyingOnceItIsChosen =
        effect -> {
          if (story.chosen.isEmpty()) {
            return effect.get();
          }
          stranded.add(effect);
          throw HttpProblem.notNow("No answer.");
        };
    Request toBob = story.handOverTo("bob");
    assertThatThrownBy(() -> story.answer(toBob, dyingOnceItIsChosen)).hasMessage("No answer.");

    assertThatThrownBy(() -> story.answer(story.handOverTo("carol"), Calls.DIRECT))
        .hasMessageContaining("changed meanwhile");
    story.answer(story.handOverTo("carol"), Calls.DIRECT);
    assertThat(stranded)
        .as("once its node is back")
        .map(it -> (Object) it.get())
        .containsExactly(true);

    assertThat(story.answer(GET, Calls.DIRECT).value()).isEqualTo("carol");
  }

  private static final class MemoryStory implements WriteOracle.Subject {
    final List<AccessRecord> chosen = new ArrayList<>();
    private final List<AccessRecord> saved = new ArrayList<>();
    private final Random random;

    MemoryStory(Random random) {
      this.random = random;
    }

    Request handOverTo(String user) {
      return new Request(Verb.PUT, "ana", answer(GET, Calls.DIRECT).tag(), user);
    }

    @Override
    public Answer answer(Request request, Calls calls) {
      var store = new Through(calls);
      if (request.verb() == Verb.GET) {
        StoryAccess access = store.read();
        List<String> users =
            access.standing().stream()
                .flatMap(it -> it.lists().stream())
                .flatMap(it -> it.users().keySet().stream())
                .toList();
        return new Answer(200, ListWrite.tagOf(access), String.join(" and ", users), "");
      }
      List<AccessList> wanted =
          request.value().isEmpty()
              ? List.of()
              : List.of(new AccessList(Map.of(request.value(), AccessLevel.MANAGE), Map.of()));
      var asked = new ListWrite(request.user(), new Conditions(request.tags(), List.of()), wanted);
      ListChanges.Change change =
          present ->
              asked.needsRecord(present, shownOf(present))
                  ? Optional.of(present.next(random.nextLong(), request.user(), 0, wanted))
                  : Optional.empty();
      try {
        return Answer.of(
            200, ListWrite.tagOf(accessBy(ListChanges.make(change, store).standing())));
      } catch (InterruptedException | CoreBusyException e) {
        throw new AssertionError(e);
      }
    }

    private static AccessList shownOf(StoryAccess access) {
      return access.standing().stream()
          .flatMap(it -> it.lists().stream())
          .findFirst()
          .orElse(new AccessList(Map.of(), Map.of()));
    }

    private static StoryAccess accessBy(List<AccessRecord> records) {
      return StoryAccess.of("leak", records, LossStamp.NONE);
    }

    private final class Through implements ListChanges.Store {
      private final Calls calls;

      Through(Calls calls) {
        this.calls = calls;
      }

      @Override
      public Optional<AccessRecord> lastChosen() {
        return calls.make(() -> chosen.reversed().stream().findFirst());
      }

      @Override
      public StoryAccess read() {
        return calls.make(() -> accessBy(saved));
      }

      @Override
      public boolean choose(Optional<AccessRecord> last, AccessRecord next) {
        return calls.make(
            () -> last.equals(chosen.reversed().stream().findFirst()) && chosen.add(next));
      }

      @Override
      public void add(AccessRecord record) {
        calls.make(() -> saved.add(record));
      }
    }
  }
}
