package org.quillhouse.node.access;

import java.util.List;
import java.util.Set;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.access.UserAction;

/// Applies a story's access list to every route that has `{story}` in its path, and has reads
/// recorded. It goes by the route's [UserAction], so a new route is covered without knowing of it.
///
/// The list is decided first, and by a read quorum, so an outsider learns nothing else: not even
/// that the story is archived. It is decided again after any content is read, since the node may
/// have been paused meanwhile. For any thread.
public record StoryGuard(AccessLists lists, AuditLog audit, ArchivedStories archived) {
  /// The answers that have nothing of a story's content. Any other is judged twice, and audited.
  private static final Set<String> WITHOUT_CONTENT =
      Set.of(
          "GET access",
          "PUT access",
          "DELETE access",
          "PUT story",
          "PUT text",
          "PATCH text",
          "PUT headline",
          "POST acceptances");

  public Route guarding(Route route) {
    UserAction action = route.action();
    if (action == null || !route.pattern().contains("{story}")) {
      return route;
    }
    String what =
        route.pattern().substring(route.pattern().lastIndexOf('/') + 1).replace("{story}", "story");
    return route.answeredBy(request -> {
      refuseIfArchived(request, action);
      try {
        ApiResponse response = answer(request, action, route, what);
        // A change of the list looks for itself, as it waits for seconds after it is saved.
        if (action == UserAction.EDIT) {
          archived.requireNotArchivedMeanwhile(request.name("story"));
        }
        return response;
      } finally {
        if (route.onlyReads()) {
          // A node that was down may learn of an archiving only during the read.
          refuseIfArchived(request, action);
        }
      }
    });
  }

  private ApiResponse answer(ApiRequest request, UserAction action, Route route, String what)
      throws InterruptedException, CoreBusyException {
    Route.Handler handler = route.handler();
    String story = request.name("story");
    return switch (action) {
      case READ ->
          request.query().containsKey("copy")
              ? readLocally(request, handler, "local " + what)
              : read(request, handler, what);
      case ADMINISTER ->
          what.equals("audit") ? handler.answer(request) : readLocally(request, handler, what);
      // What is on the wire is for everybody. The handler asks about the rest.
      case READ_WIRE ->
          request.may(UserAction.BROWSE)
              ? readSigned(request, handler, what)
              : handler.answer(request);
      case LOCATE -> handler.answer(allowed(request, action, unlessAdmin(request)));
      case BROWSE, SIGN_OFF -> {
        ApiRequest judged = request.under(lists.ofLine(story, archived));
        // No list keeps an editor from stopping an item. The handler knows what else they may do.
        if (action == UserAction.SIGN_OFF) {
          yield handler.answer(judged);
        } else if (what.equals("sign-offs")
            && request.may(UserAction.SIGN_OFF)
            && !judged.may(action)) {
          ApiResponse theirs = handler.answer(judged);
          audit.recordRead(request.user(), story, what, true);
          yield theirs;
        }
        judged.require(action);
        yield judgingAgain(judged, route, what, () -> lists.ofLine(story, archived));
      }
      case FIND, RETURN_EDITS, EDIT, SHARE, ANNOTATE_AS_EDITOR, SIGN_WORDS, READ_OFF_THE_WIRE ->
          judgingAgain(
              allowed(request, action, lists.current(story)),
              route,
              what,
              () -> lists.afterRead(story));
    };
  }

  /// @param listAfter gives a list that is no older than what the route has read
  private ApiResponse judgingAgain(
      ApiRequest request, Route route, String what, ConcurrencyLimit.Work<StoryAccess> listAfter)
      throws InterruptedException, CoreBusyException {
    ApiResponse response;
    try {
      response = route.handler().answer(request);
    } catch (HttpProblem problem) {
      if (problem.status() != 503) {
        allowed(request, UserAction.BROWSE, listAfter.run());
      }
      throw problem;
    }
    if (!WITHOUT_CONTENT.contains(route.method() + " " + what)) {
      StoryAccess access = listAfter.run();
      try {
        request.checkTokenAgain().run();
        allowed(request, UserAction.BROWSE, access);
      } catch (HttpProblem refusal) {
        // A refusal would say that nothing was changed.
        throw route.onlyReads()
            ? refusal
            : HttpProblem.notNow("Not known to be saved. Send it again.");
      }
      audit.recordRead(request.user(), request.name("story"), what, access.isRestricted());
    }
    return response;
  }

  private void refuseIfArchived(ApiRequest request, UserAction action)
      throws InterruptedException, CoreBusyException {
    if (!request.may(action)) {
      allowed(request, action, unlessAdmin(request));
    }
  }

  /// No list keeps an admin out, so one need not wait for the story's homes.
  private StoryAccess unlessAdmin(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    return request.may(UserAction.ADMINISTER)
        ? StoryAccess.OPEN
        : lists.ofLine(request.name("story"), archived);
  }

  /// The list is looked at after the read, so it is never older than the text, and costs no second
  /// quorum. An error may say something of the story too.
  private ApiResponse read(ApiRequest request, Route.Handler handler, String what)
      throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    ApiResponse response;
    try {
      response = handler.answer(request);
    } catch (HttpProblem problem) {
      if (problem.status() != 503) {
        allowed(request, UserAction.READ, lists.afterRead(story));
      }
      throw problem;
    }
    StoryAccess access = lists.afterRead(story);
    allowed(request, UserAction.READ, access);
    audit.recordRead(request.user(), story, what, access.isRestricted());
    return response;
  }

  private ApiResponse readLocally(ApiRequest request, Route.Handler handler, String what)
      throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    request.require(UserAction.ADMINISTER);
    ApiResponse response = handler.answer(request);
    // Such a read of an open story must ask no other node, and start no repair.
    if (lists.onThisDisk(story).isRestricted()) {
      audit.recordRead(request.user(), story, what, true);
    }
    return response;
  }

  private ApiResponse readSigned(ApiRequest request, Route.Handler handler, String what)
      throws InterruptedException, CoreBusyException {
    StoryAccess access = lists.ofLine(request.name("story"), archived);
    ApiResponse response = handler.answer(request.under(access));
    if (!lists.ofLine(request.name("story"), archived).standing().equals(access.standing())) {
      return readSigned(request, handler, what);
    }
    // The words may be a successor's.
    for (String id : List.of(request.name("story"), archived.latestOf(request.name("story")))) {
      audit.recordRead(request.user(), id, "signed " + what, access.isRestricted());
    }
    return response;
  }

  private static ApiRequest allowed(ApiRequest request, UserAction action, StoryAccess access) {
    ApiRequest checked = request.under(access);
    checked.require(action);
    return checked;
  }
}
