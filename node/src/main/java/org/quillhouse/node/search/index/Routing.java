package org.quillhouse.node.search.index;

import java.util.List;

/// Whose work a story is, as its row shows it.
///
/// @param subjects the codes of its Media Topics
/// @param readySinceMillis when it was handed in, by that laptop's clock; 0 unless it is ready
/// @param restricted whether it has an access list
public record Routing(
    String desk,
    String assignee,
    String language,
    List<String> subjects,
    long readySinceMillis,
    boolean restricted,
    String embargo) {
  public static final Routing NONE = new Routing("", "", "", List.of(), 0, false, "");
}
