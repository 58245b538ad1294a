package org.quillhouse.sync.node.serving;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Finds the steps that a laptop has and the cluster has lost.
///
/// A laptop names only steps that were once saved, and the read quorum has brought all that still
/// are (R10). So a node that is merely behind finds none.
///
/// @param unknown the last step of each author that the laptop had at opening, if that was not
///   saved
record LostSteps(List<Id> unknown) {
  static final LostSteps NONE = new LostSteps(List.of());

  /// Called once the subscription has its read quorum.
  static LostSteps of(Version atOpening, History saved) {
    return new LostSteps(
        atOpening.stream()
            .filter(steps -> steps.getValue() > saved.count(steps.getKey()))
            // An access record that is still lacked here is one that an admin has accounted for.
            .filter(steps -> !steps.getKey().user().equals(Names.ACCESS_USER))
            .map(steps -> new Id(steps.getKey(), steps.getValue() - 1))
            .toList());
  }

  /// The first step of each author that is still not saved.
  List<Id> firstLackedBy(History saved) {
    var firstLacked = new ArrayList<Id>(0);
    for (Id last : unknown) {
      int count = saved.count(last.author());
      if (count <= last.number()) {
        firstLacked.add(new Id(last.author(), count));
      }
    }
    return firstLacked;
  }
}
