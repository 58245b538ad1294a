package org.quillhouse.text.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.ReplicaGroup;
import org.quillhouse.text.Seeds;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

class CausalIndexTest {
  private final ReplicaGroup group = ReplicaGroup.withText("He said no.");
  private final ReplicaGroup.Person ana = group.person("ana");
  private final ReplicaGroup.Person ben = group.person("ben");
  private final ReplicaGroup.Person cy = group.person("cy");

  @Test
  void twoFixesToOneQuoteAreKnownAfterwardsToHaveBeenConcurrent() {
    Id anasFix = first(ana.type(10, "t yet"));
    Id bensFix = first(ben.delete(8, 10).getFirst());
    Id cysFix = first(cy.receive(ana).type(0, "“"));
    History history = ana.receive(ben).receive(cy).replica.history();

    for (Id other : List.of(anasFix, cysFix)) {
      assertThat(hadSeen(history, bensFix, other)).isFalse();
      assertThat(hadSeen(history, other, bensFix)).isFalse();
    }
    assertThat(hadSeen(history, cysFix, anasFix)).isTrue();
  }

  @Test
  void theEndOfABurstIsNamedThoughItsStartAlreadyWas() {
    ana.typeKeys(11, " Then");
    ben.receive(ana).type(0, "“");
    ana.typeKeys(16, " yes");

    CausalStamp stamp = requireNonNull(cy.receive(ana).receive(ben).type(0, "x").stamp());

    assertThat(stamp.saw()).containsExactly(new Id(ben.author, 0), new Id(ana.author, 8));
  }

  @Test
  void aHeadlineSetAfterSeeingAnotherWinsWhateverTheClocksSay() {
    ben.clock += 1000;
    ben.setField("headline", "Minister resigns");
    ana.receive(ben).setField("headline", "Minister stays");

    assertThat(ben.receive(ana).replica.history().fields())
        .isEqualTo(Map.of("headline", "Minister stays"));
  }

  @Test
  void headlinesSetAtOnceEndTheSameEverywhereAndBothAreKept() {
    Edit.Field anas = ana.setField("headline", "Ana's");
    Edit.Field bens = ben.setField("headline", "Ben's");

    assertThat(ana.receive(ben).replica.history().field("headline")).isEqualTo(bens);
    assertThat(ben.receive(ana).replica.history().fieldChanges()).containsExactly(anas, bens);
  }

  @Test
  void aFieldChangeWinsEvenWhenMoreBurstsCameThanAStampCanName() {
    for (int change = 0; change < 5; change++) {
      ben.setField("slug", "old");
    }
    ana.receive(ben);
    for (int other = 0; other < 2 * CausalStamp.MAX_SAW; other++) {
      ReplicaGroup.Person person = group.person("reporter-" + other);
      ana.replica.apply(person.type(0, "x"));
    }

    ana.setField("slug", "new");

    assertThat(ana.replica.history().fields()).containsEntry("slug", "new");
  }

  @Test
  void aCrowdIsNamedAFewAtATime() {
    for (int other = 0; other < 2 * CausalStamp.MAX_SAW; other++) {
      ana.replica.apply(group.person("reporter-" + other).type(0, "x"));
    }

    assertThat(requireNonNull(ana.type(0, "a").stamp()).saw()).hasSize(4);
    assertThat(ana.type(5, "b").stamp()).isNull();
  }

  @Test
  void aRowOfPastesNamesACrowdOnlyOnce() {
    for (int other = 0; other < 2 * CausalStamp.MAX_SAW; other++) {
      ana.replica.apply(group.person("reporter-" + other).type(0, "x"));
    }

    assertThat(requireNonNull(ana.type(0, "first").stamp()).saw()).hasSize(4);
    assertThat(requireNonNull(ana.type(9, "second").stamp()).saw()).isEmpty();
    ana.replica.apply(ben.type(0, "b"));
    assertThat(requireNonNull(ana.type(0, "third").stamp()).saw()).hasSize(4);
  }

  @Test
  void steadyTypingIsStampedEveryTenSeconds() {
    var stamped = new ArrayList<Integer>();
    for (int second = 0; second < 25; second++, ana.clock++) {
      ben.type(ben.replica.length(), "b");
      if (ana.receive(ben).type(second, "a").stamp() != null) {
        stamped.add(second);
      }
    }

    assertThat(stamped).containsExactly(0, 10, 20);
  }

  @Test
  void stampsTellExactlyWhichBurstsEachAuthorHad() {
    Seeds.forEach(
        100,
        random -> {
          ReplicaGroup story = ReplicaGroup.withText("");
          var had = new HashMap<Id, Set<Id>>();
          var bursts = new ArrayList<Id>();
          for (int step = 0; step < 60; step++) {
            ReplicaGroup.Person person = story.person("p" + random.nextInt(6));
            person.receive(story.person("p" + random.nextInt(6))).clock += 10;
            var arrived = new HashSet<>(bursts);
            arrived.removeIf(id -> person.replica.history().count(id.author()) <= id.number());
            bursts.add(first(person.type(random.nextInt(person.replica.length() + 1), "ab")));
            had.put(bursts.getLast(), arrived);
          }
          story.agreedText();
          History history = story.person(bursts.getFirst().author().user()).replica.history();

          for (Id later : bursts) {
            List<Id> seen = bursts.stream().filter(id -> hadSeen(history, later, id)).toList();
            assertThat(Set.copyOf(seen)).isEqualTo(Objects.requireNonNull(had.get(later)));
          }
        });
  }

  private static Id first(Edit edit) {
    return new Id(edit.author(), edit.number());
  }

  /// Whether stamps lead from the step `later` back to `earlier`, which must open a burst.
  private static boolean hadSeen(History history, Id later, Id earlier) {
    var reached = new HashSet<>(Set.of(later));
    for (var pending = new ArrayDeque<>(reached); !pending.isEmpty(); ) {
      Id step = pending.remove();
      for (Edit edit : history.editsOf(step.author(), 0, step.number() + 1)) {
        CausalStamp stamp = edit.stamp();
        for (Id seen : stamp == null ? List.<Id>of() : stamp.saw()) {
          if (reached.add(seen)) {
            pending.add(seen);
          }
        }
      }
    }
    return !later.equals(earlier)
        && reached.stream()
            .anyMatch(
                id -> id.author().equals(earlier.author()) && id.number() >= earlier.number());
  }
}
