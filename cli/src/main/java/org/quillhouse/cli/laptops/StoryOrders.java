package org.quillhouse.cli.laptops;

import org.quillhouse.laptop.Story;
import tools.jackson.databind.node.ObjectNode;

/// The requests that read or edit an open story. Each runs in one task on the laptop's thread, and
/// changes nothing, not even the caret, until all its checks have passed.
final class StoryOrders {
  private static final int SEARCH_CHARACTERS = 8 << 10;

  private StoryOrders() {}

  static ObjectNode type(Story story, Order order) {
    String text = order.text("text");
    int at = position(story, order);
    String left = story.text(Math.max(0, at - 1), at);
    String right = story.text(at, Math.min(story.length(), at + 1));
    long edit = story.insert(at, text);
    return order.reply().put("edit", edit).put("at", at).put("left", left).put("right", right);
  }

  static ObjectNode delete(Story story, Order order) {
    int at = position(story, order);
    return remove(story, order, at, at + count(order, story.length() - at));
  }

  static ObjectNode backspace(Story story, Order order) {
    int at = position(story, order);
    return remove(story, order, at - count(order, at), at);
  }

  static ObjectNode field(Story story, Order order) {
    String name = order.text("name");
    String was = story.fields().get(name);
    return order.reply().put("edit", story.setField(name, order.string("value"))).put("was", was);
  }

  static ObjectNode caret(Story story, Order order) {
    int at = position(story, order);
    // Only asking must not unstick it from a character that has been deleted.
    if (order.has("at") || order.has("after")) {
      story.moveCaret(at);
    }
    return order.reply().put("at", at);
  }

  static ObjectNode text(Story story, Order order) {
    int from = order.optionalNumber("from").orElse(0);
    int to = order.optionalNumber("to").orElse(story.length());
    return order.reply().put("text", story.text(from, to)).put("length", story.length());
  }

  private static ObjectNode remove(Story story, Order order, int from, int to) {
    String deleted = story.text(from, to);
    return order
        .reply()
        .put("edit", story.delete(from, to))
        .put("at", from)
        .put("deleted", deleted);
  }

  private static int count(Order order, int available) {
    int count = order.number("count");
    if (count < 1) {
      throw new IllegalArgumentException("\"count\" must be at least 1");
    }
    if (count > available) {
      throw new IllegalArgumentException("there are only " + available + " characters to delete");
    }
    return count;
  }

  /// Where the request wants the caret.
  private static int position(Story story, Order order) {
    if (order.has("after")) {
      if (order.has("at")) {
        throw new IllegalArgumentException("give \"at\" or \"after\", not both");
      }
      return endOf(order.text("after"), story);
    }
    int at = order.has("at") ? order.number("at") : story.caret();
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
