package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.Reading;
import org.quillhouse.text.Edit;

/// Signs stories off as an editor does, and checks that no confirmed sign-off is ever missing.
///
/// The words that were signed come from a read, so the [Oracle] holds every later read to them.
final class SignOffChecker {
  private final World world;
  private final Map<String, List<String>> confirmed = new LinkedHashMap<>();
  private int made;

  SignOffChecker(World world) {
    this.world = world;
  }

  void signOff(String story, Server server) {
    String statement = "sign-off " + made++;
    Consumer<Boolean> onAnswer =
        saved -> {
          if (saved) {
            world.sightings.count("checked: a sign-off is confirmed");
            confirmed.computeIfAbsent(story, _ -> new ArrayList<>()).add(statement);
          }
        };
    server.read(
        story,
        reading -> {
          if (reading instanceof Reading.Found) {
            world.time.after(
                0,
                () ->
                    server
                        .node()
                        .ifPresent(node -> node.signOff(listOf(story), statement, onAnswer)));
          }
        });
  }

  /// @param onChecked run if the server answers
  void check(String story, Server server, Runnable onChecked) {
    List<String> due = List.copyOf(confirmed.getOrDefault(story, List.of()));
    Consumer<Reading<List<Edit.SignOff>>> onAnswer =
        reading -> {
          if (!(reading instanceof Reading.NotNow)) {
            List<String> listed =
                reading instanceof Reading.Found(var signOffs)
                    ? signOffs.stream().map(Edit.SignOff::statement).toList()
                    : List.of();
            Violation.unless(
                listed.containsAll(due),
                () -> server + " lists " + listed + " of " + due + " for " + story);
            onChecked.run();
          }
        };
    server.node().ifPresent(node -> node.readSignOffs(listOf(story), onAnswer));
  }

  /// Every node of a healthy cluster lists them all.
  void checkEverywhere() {
    var unanswered = new ArrayList<Server>();
    for (String story : confirmed.keySet()) {
      for (Server server : world.cluster.servers()) {
        unanswered.add(server);
        check(story, server, () -> unanswered.remove(server));
      }
    }
    world.time.runUntil(unanswered::isEmpty, 5 * Timeline.SECOND);
    Violation.unless(unanswered.isEmpty(), () -> unanswered + " cannot list sign-offs");
  }

  private static String listOf(String story) {
    return Names.attachedTo(story, "sign-offs");
  }
}
