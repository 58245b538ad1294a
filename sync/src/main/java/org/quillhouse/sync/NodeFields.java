package org.quillhouse.sync;

import org.quillhouse.text.edit.Edit;

/// The fields that nodes write for themselves, and act on. No laptop may set them.
public final class NodeFields {
  public static final String RULE =
      "only nodes set the fields " + PutField.NAME + " and " + Embargoes.NOTES;

  private NodeFields() {}

  public static boolean isOne(String name) {
    return name.equals(PutField.NAME) || name.equals(Embargoes.NOTES);
  }

  public static boolean isChangedBy(Edit edit) {
    return edit instanceof Edit.Field change && isOne(change.name());
  }
}
