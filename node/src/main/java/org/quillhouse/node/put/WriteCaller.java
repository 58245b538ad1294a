package org.quillhouse.node.put;

import java.util.function.BooleanSupplier;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.sync.node.access.UserAction;

/// On whose behalf a story is written to.
///
/// @param checkIsAllowed throws if the caller may no longer edit it
/// @param hasLeft whether nobody waits for the answer
/// @param isWeighed whether it counts against the user's `weight_per_second`
record WriteCaller(
    String story,
    String user,
    String token,
    Runnable checkIsAllowed,
    BooleanSupplier hasLeft,
    boolean isWeighed) {
  static WriteCaller of(ApiRequest request) {
    Runnable checkIsAllowed =
        () -> {
          request.checkTokenAgain().run();
          request.require(UserAction.EDIT);
        };
    return new WriteCaller(
        request.name("story"),
        request.user(),
        request.token(),
        checkIsAllowed,
        request::isAbandoned,
        /* isWeighed= */ true);
  }

  WriteCaller unweighed() {
    return new WriteCaller(story, user, token, checkIsAllowed, hasLeft, /* isWeighed= */ false);
  }
}
