package org.quillhouse.sync.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;

final class AccessPolicyTest {
  private final AccessPolicy policy =
      new AccessPolicy(
          new ArchivingSnapshot(Map.of("archived", "open"), Set.of("archived", "frozen")));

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
}
