package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.Node;

final class ReusedAddressTest {
  @Test
  void aNodeIsNotTakenForTheRetiredOneWhoseAddressItHas() {
    var scene = new ScriptedCluster(3, 1);
    Node outOfDate = ScriptedCluster.nodeOf(scene.b);
    Member heir = scene.a.member;
    var members = new ArrayList<>(outOfDate.members());
    members.add(new Member("retired", heir.rack(), heir.url()));

    outOfDate.setMembers(members);

    for (int i = 0; i < 500; i++) {
      scene.pass(10);
      assertThat(outOfDate.isReachable("retired")).as("the retired node is reachable").isFalse();
      assertThat(outOfDate.isReachable(heir.name())).as("its heir is reachable").isTrue();
    }
  }
}
