package org.quillhouse.trials.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import tools.jackson.databind.JsonNode;

/// What a [HistoryEntry.Call] was for. Its subject is a story, unless said otherwise here.
public enum CallKind {
  PROOF,
  SIGN,
  SIGN_OFFS,

  /// A page of the feed, from the request's `cursor`. The subject is the feed client's name.
  FEED,

  /// The words of the sign-off with the request's `id`.
  WORDS,

  /// `quillhouse put` with the request's `text`. The status is that of its exit.
  PUT,

  /// An HTTP PUT of the request's `text`, if the story's text has the request's `tag`, or is empty
  /// if there is none.
  HTTP_PUT,

  /// A read of a story that only `put` or PUT writes.
  PUT_TEXT,

  /// The subject is the user.
  REVOKE,

  /// A read of the request's `story`, with a token that has been or will be revoked, unless it was
  /// `issuedLater`. The subject is the user.
  TRY_TOKEN;

  /// Ends the reason of a sign-off that is sent again with the check that its refusal asked for.
  public static final String CHECKED = " checked";

  public boolean posts() {
    return this == SIGN || this == REVOKE;
  }

  public String path(String subject, JsonNode request) {
    String story = "/api/stories/" + request.path("story").asString(subject);
    return switch (this) {
      case PROOF -> story + "/proof";
      case SIGN, SIGN_OFFS -> story + "/sign-offs";
      case FEED ->
          "/api/wire?cursor=" + URLEncoder.encode(request.path("cursor").asString(), UTF_8);
      case WORDS -> story + "/sign-offs/" + request.path("id").asString() + "/text";
      case PUT, HTTP_PUT, PUT_TEXT, TRY_TOKEN -> story + "/text";
      case REVOKE -> "/api/revocations";
    };
  }
}
