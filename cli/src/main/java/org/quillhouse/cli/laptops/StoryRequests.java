package org.quillhouse.cli.laptops;

import org.quillhouse.laptop.Story;
import org.quillhouse.text.format.Style;
import tools.jackson.databind.node.ObjectNode;

/// The requests that read or edit an open story. Each runs in one task on the laptop's thread, and
/// changes nothing, not even the caret, until all its checks have passed.
final class StoryRequests {
  private static final int SEARCH_CHARACTERS = 8 << 10;

  private StoryRequests() {}

  static ObjectNode type(Story story, JsonRequest request) {
    String text = request.text("text");
    int at = position(story, request);
    String left = story.text(Math.max(0, at - 1), at);
    String right = story.text(at, Math.min(story.length(), at + 1));
    long edit = story.insert(at, text);
    return request.reply().put("edit", edit).put("at", at).put("left", left).put("right", right);
  }

  static ObjectNode delete(Story story, JsonRequest request) {
    int at = position(story, request);
    return remove(story, request, at, at + count(request, story.length() - at));
  }

  static ObjectNode backspace(Story story, JsonRequest request) {
    int at = position(story, request);
    return remove(story, request, at - count(request, at), at);
  }

  static ObjectNode field(Story story, JsonRequest request) {
    String name = request.text("name");
    String was = story.fields().get(name);
    return request
        .reply()
        .put("edit", story.setField(name, request.string("value")))
        .put("was", was);
  }

  static ObjectNode format(Story story, JsonRequest request) {
    int from = request.number("from");
    int to = request.number("to");
    Style style =
        Style.named(request.string("style"))
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "\"style\" must be bold, italic, superscript, link, subhead, bullet, number or row"));
    long edit;
    if (request.json().path("value").isNull()) {
      edit = story.unformat(from, to, style);
    } else if (style == Style.LINK) {
      edit = story.link(from, to, request.text("value"));
    } else if (!request.has("value") || request.flag("value")) {
      edit = story.format(from, to, style);
    } else {
      edit = story.unformat(from, to, style);
    }
    return request.reply().put("edit", edit);
  }

  static ObjectNode caret(Story story, JsonRequest request) {
    int at = position(story, request);
    // A plain query must not move the caret, which may be anchored to a deleted character.
    if (request.has("at") || request.has("after")) {
      story.moveCaret(at);
    }
    return request.reply().put("at", at);
  }

  static ObjectNode text(Story story, JsonRequest request) {
    int from = request.optionalNumber("from").orElse(0);
    int to = request.optionalNumber("to").orElse(story.length());
    return request.reply().put("text", story.text(from, to)).put("length", story.length());
  }

  private static ObjectNode remove(Story story, JsonRequest request, int from, int to) {
    String deleted = story.text(from, to);
    return request
        .reply()
        .put("edit", story.delete(from, to))
        .put("at", from)
        .put("deleted", deleted);
  }

  private static int count(JsonRequest request, int available) {
    int count = request.number("count");
    if (count < 1) {
      throw new IllegalArgumentException("\"count\" must be at least 1");
    }
    if (count > available) {
      throw new IllegalArgumentException("there are only " + available + " characters to delete");
    }
    return count;
  }

  /// Where the request wants the caret.
  private static int position(Story story, JsonRequest request) {
    if (request.has("after")) {
      if (request.has("at")) {
        throw new IllegalArgumentException("give \"at\" or \"after\", not both");
      }
      return endOf(request.text("after"), story);
    }
    int at = request.has("at") ? request.number("at") : story.caret();
    if (at < -1 || at > story.length()) {
      throw new IllegalArgumentException(
          "position " + at + " is outside a text of length " + story.length());
    }
    return at == -1 ? story.length() : at;
  }

  /// Reads no further into the story than the first occurrence.
  private static int endOf(String wanted, Story story) {
    int stride = Math.max(SEARCH_CHARACTERS, wanted.length());
    for (int from = 0; from <= story.length(); from += stride) {
      String part = story.text(from, Math.min(story.length(), from + stride + wanted.length()));
      int found = part.indexOf(wanted);
      if (found >= 0) {
        return from + part.codePointCount(0, found + wanted.length());
      }
    }
    throw new IllegalArgumentException("the text of \"after\" is not in the story");
  }
}
