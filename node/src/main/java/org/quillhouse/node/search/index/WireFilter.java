package org.quillhouse.node.search.index;

import java.util.List;
import org.quillhouse.node.signoff.item.WireItem;

/// Takes stories by what has become of them on the wire.
public enum WireFilter {
  ANY,
  /// Nothing of it has been signed off.
  NONE,
  EMBARGOED,
  RELEASED,
  HELD,
  KILLED;

  /// @param states each that one of the story's items is in
  public boolean admits(List<WireItem.State> states) {
    return switch (this) {
      case ANY -> true;
      case NONE -> states.isEmpty();
      case EMBARGOED -> states.contains(WireItem.State.EMBARGOED);
      case RELEASED -> states.contains(WireItem.State.RELEASED);
      case HELD -> states.contains(WireItem.State.HELD);
      case KILLED -> states.contains(WireItem.State.KILLED);
    };
  }
}
