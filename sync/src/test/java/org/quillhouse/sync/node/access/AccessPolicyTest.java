package org.quillhouse.sync.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.LossStamp;

final class AccessPolicyTest {
  private final AccessPolicy policy =
      new AccessPolicy(
          new NoArchivings() {
            @Override
            public @Nullable String successorOf(String story) {
              return story.equals("archived") ? "open" : null;
            }

            @Override
            public boolean isFrozen(String story) {
              return Set.of("archived", "frozen").contains(story);
            }
          });

  @ParameterizedTest(name = "{0} asks to {1} a story that is {2}: {3}")
  @CsvSource({
    "WIRE, READ, open, NeedsRole",
    "WIRE, READ, archived, NeedsRole",
    "WIRE, READ_WIRE, archived, Allowed",
    "READER, READ, frozen, Allowed",
    "READER, EDIT, open, NeedsRole",
    "READER, RETURN_EDITS, open, Allowed",
    "READER, RETURN_EDITS, frozen, Frozen",
    "REPORTER, EDIT, open, Allowed",
    "REPORTER, SIGN_OFF, open, NeedsRole",
    "EDITOR, READ, archived, Archived",
    "EDITOR, SIGN_OFF, archived, Allowed",
    "EDITOR, SIGN_WORDS, archived, Archived",
    "EDITOR, ADMINISTER, open, NeedsRole",
    "ADMIN, READ, archived, Allowed",
    "ADMIN, FIND, archived, Archived",
    "ADMIN, EDIT, archived, Archived",
    "ADMIN, EDIT, frozen, Frozen",
  })
  void theRoleComesFirstAndThenArchiving(
      UserRole role, UserAction action, String story, String expected) {
    var user = new Authenticator.Pass("ana", role, Long.MAX_VALUE);

    assertThat(policy.decide(user, action, story).getClass().getSimpleName()).isEqualTo(expected);
  }

  @Test
  void aListIsInForceOnlyOnceALeaseHasEndedOnTheSlowestClock() {
    assertThat(AccessRecord.IN_FORCE_MILLIS * 12 / 13)
        .isGreaterThan(AccessRecord.LEASE_MILLIS * 12 / 11);
  }

  @Test
  void aLateTryAtAListIsReplacedWithTheTryThatWasAnswered() {
    var hers = List.of(new AccessList(Map.of("ana", AccessLevel.MANAGE), Map.of()));
    var his = List.of(new AccessList(Map.of("ben", AccessLevel.MANAGE), Map.of()));
    AccessRecord late = StoryAccess.OPEN.next((1L << 40) + 1, "ana", 1, hers);
    AccessRecord answered = StoryAccess.OPEN.next((1L << 40) + 2, "ana", 2, hers);
    AccessRecord handOver =
        StoryAccess.of("s", List.of(answered), LossStamp.NONE).next(2L << 40, "ana", 3, his);

    assertThat(StoryAccess.of("s", List.of(handOver, late), LossStamp.NONE).standing())
        .containsExactly(handOver);
  }
}
