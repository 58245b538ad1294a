package org.quillhouse.trials.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cluster.Launcher;

@Tag("alone")
class FaultRunTest {
  @Test
  void aSmallDeskKeepsEveryPromiseWhileItsNodesAndLaptopsFail() {
    assertEveryPromiseHolds("node-cut,laptops-killed,wiped-disk,blackout");
  }

  @Test
  void aNodeThatIsCutOffTrapsNobodyBehindTheLoadBalancer() {
    assertEveryPromiseHolds("balancer-cut");
  }

  /// A run that had to leave something out counts as skipped, unless the rest of it fails.
  private static void assertEveryPromiseHolds(String faults) {
    String command =
        "faults --nodes 3 --laptops 16 --hot-characters 2000 --pace 2 --seconds 3 --faults "
            + faults;

    Launcher.Result run = Launcher.run(command.split(" "));

    System.out.print(run.stdout());
    assertThat(run.status()).as("./quillhouse %s%n%s", command, run.stderr()).isZero();
    assertThat(run.stdout()).contains("Every promise held.");
    List<String> leftOut = run.stdout().lines().filter(it -> it.startsWith("NOT TESTED")).toList();
    assumeTrue(leftOut.isEmpty(), leftOut::toString);
  }
}
