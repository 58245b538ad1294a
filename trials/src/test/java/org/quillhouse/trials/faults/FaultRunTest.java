package org.quillhouse.trials.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cluster.Launcher;

@Tag("timed")
class FaultRunTest {
  @Test
  void aSmallDeskKeepsEveryPromiseWhileItsNodesAndLaptopsFail() {
    String command =
        "faults --nodes 3 --laptops 16 --hot-characters 2000 --pace 2 --seconds 3"
            + " --faults node-cut,laptops-killed,wiped-disk,blackout";

    Launcher.Result run = Launcher.run(command.split(" "));

    System.out.print(run.stdout());
    assertThat(run.status()).as("./quillhouse %s%n%s", command, run.stderr()).isZero();
    assertThat(run.stdout()).contains("Every promise held.");
  }
}
