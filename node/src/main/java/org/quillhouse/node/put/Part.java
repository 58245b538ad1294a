package org.quillhouse.node.put;

import java.util.Locale;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Section;

/// What of a story has a tag and turns of its own, so that it waits for no long write of another.
enum Part {
  BODY,
  HEADLINE,
  FIELDS;

  static Part of(Section section) {
    return valueOf(section.name());
  }

  /// Not for [#FIELDS].
  Section section() {
    return Section.valueOf(name());
  }

  String spelled() {
    return name().toLowerCase(Locale.ROOT);
  }

  /// The internal story that has this part's ledger with that number.
  String ledgerOf(String story, int number) {
    return Names.attachedTo(story, spelled() + "-turns" + (number == 0 ? "" : "." + number));
  }
}
