package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.List;

/// What all the parts of one run share.
final class World {
  final Mix mix;
  final Dice dice;
  final Timeline time;
  final Wires wires;
  final Sightings sightings = new Sightings();
  final List<ClonedLaptop> clones = new ArrayList<>();
  final SignOffChecker signOffs = new SignOffChecker(this);
  final Oracle oracle;
  final Cluster cluster;

  World(Mix mix, Dice dice, Timeline time) {
    this.mix = mix;
    this.dice = dice;
    this.time = time;
    wires = new Wires(time, dice.fork());
    oracle = new Oracle(mix, sightings);
    cluster = new Cluster(this);
  }

  Host newLaptop(String name) {
    int bytesPerMilli = dice.scaled(mix.pasteCharacters() > 50_000 ? 5_000 : 500, 50_000);
    return new Host(name, true, dice.scaled(100, mix.laptopMicros()), bytesPerMilli);
  }
}
