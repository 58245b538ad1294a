package org.quillhouse.node.signoff.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Edit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Names each kill a second time, on its own story's homes, without which it cannot be listed
/// anyway. Each set of homes has one such internal story for each volume of a [FeedLog]. A poll
/// reads those only while it cannot read the volume.
///
/// A copy only makes a kill come sooner. Its ledger still decides whether it is listed, and the
/// reader still gets the whole volume later. So a copy may be lost, or not be found after a move.
/// For any thread.
record KillCopies(SignOffStore store, FeedLanes lanes) {
  private static final Logger LOG = LoggerFactory.getLogger(KillCopies.class);

  /// Says whether it has made a copy. The kill is saved without one, so it throws no refusal.
  boolean tryToCopy(SignOffRecord kill, String volume) throws InterruptedException {
    try {
      Map<String, Set<String>> homes = store.homesOf(Set.of(kill.story(), volume));
      Set<String> own = homes.getOrDefault(kill.story(), Set.of());
      String anchor = own.equals(homes.get(volume)) ? null : lanes.anchorByHomes().get(own);
      if (anchor != null) {
        lanes.quickToFail().enter(idOf(volume, anchor), kill.story() + " " + kill.id());
      }
      return anchor != null;
    } catch (HttpProblem | CoreBusyException e) {
      LOG.debug("The kill {} may have no copy: {}", kill.id(), e.getMessage());
      return false;
    }
  }

  /// The kills of a volume whose own homes can be read.
  List<LaneCursor.Entry> of(String volume) throws InterruptedException, CoreBusyException {
    var reads = new ArrayList<Forked<Optional<List<Edit.SignOff>>>>();
    for (String anchor : lanes.anchorByHomes().values()) {
      String id = idOf(volume, anchor);
      reads.add(new Forked<>(() -> FeedLanes.unlessDown(() -> lanes.quickToFail().read(id))));
    }
    var kills = new ArrayList<LaneCursor.Entry>();
    for (Forked<Optional<List<Edit.SignOff>>> read : reads) {
      for (Edit.SignOff copy : read.join().orElse(List.of())) {
        String[] names = copy.statement().split(" ", 2);
        kills.add(new LaneCursor.Entry(names[0], names[1], LaneCursor.Entry.NOT_FROM_LOG));
      }
    }
    return kills;
  }

  private static String idOf(String volume, String anchor) {
    VolumeName name = VolumeName.of(volume);
    return Names.attachedTo(anchor, "kills." + name.lane() + "." + name.number());
  }
}
