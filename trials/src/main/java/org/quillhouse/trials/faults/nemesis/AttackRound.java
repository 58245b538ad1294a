package org.quillhouse.trials.faults.nemesis;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.trials.attacks.Attack;
import org.quillhouse.trials.attacks.Attacker;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.workload.FaultContext;

/// One reporter tries each [Attack] in turn, on all three homes of the hot story at once, while the
/// desk works. The checker counts any refusal of an honest user in this round as a broken promise.
final class AttackRound {
  private static final String USER = "mallory";

  private final FaultContext context;
  private final Machines machines;

  AttackRound(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
  }

  void run(List<Node> targets) {
    // This process has too few file descriptors to fill three nodes with connections.
    List<Node> first = List.of(targets.getFirst());
    boolean refused = false;
    for (Attack attack : Attack.values()) {
      Map<String, Integer> refusals =
          carryOut(attack, attack == Attack.ALL_CONNECTIONS ? first : targets);
      context.recorder().note(attack + " drew these refusals: " + refusals);
      refused |= !refusals.isEmpty();
      machines.checkRunning(machines.all());
    }
    if (!refused) {
      context
          .recorder()
          .incident(Guarantee.OWN_SHARE, "no attack met a limit, so the round shows nothing");
    }
  }

  private Map<String, Integer> carryOut(Attack attack, List<Node> targets) {
    String hot = context.workload().stories().hot().id();
    var time = Duration.ofMillis(Math.round(3000 * context.seconds()));
    long endMicros = context.recorder().after(context.seconds() / 2);
    List<Attacker> attackers =
        targets.stream()
            .map(node -> new Attacker(machines.cluster(), node, USER, hot, time))
            .toList();
    try {
      Parallel.forEach(attackers, attackers.size(), attack::carryOut);
      context.recorder().sleepUntil(endMicros);
    } finally {
      attackers.forEach(Attacker::close);
    }
    var refusals = new TreeMap<String, Integer>();
    attackers.forEach(
        it -> it.refusals().forEach((why, n) -> refusals.merge(why, n, Integer::sum)));
    return refusals;
  }
}
