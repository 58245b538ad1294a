package org.quillhouse.trials.simulator.actors;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.Violation;

/// Signs stories off as an editor does, and checks that no confirmed sign-off is ever missing.
///
/// The signed text comes from a read, so the `Oracle` requires it in every later read.
public final class SimSignOffClient {
  private final World world;
  private final Map<String, List<String>> confirmed = new LinkedHashMap<>();
  private int made;

  SimSignOffClient(World world) {
    this.world = world;
  }

  public void signOff(String story, SimServer server) {
    String statement = "sign-off " + made++;
    Consumer<Boolean> onAnswer =
        saved -> {
          if (saved) {
            world.coverage.count("checked: a sign-off is confirmed");
            confirmed.computeIfAbsent(story, _ -> new ArrayList<>()).add(statement);
          }
        };
    server.read(
        story,
        result -> {
          if (result instanceof ReadResult.Found) {
            world.time.after(
                0,
                () ->
                    server
                        .node()
                        .ifPresent(
                            node -> node.statements().append(listOf(story), statement, onAnswer)));
          }
        });
  }

  /// @param onChecked run if the server answers
  public void check(String story, SimServer server, Runnable onChecked) {
    List<String> due = List.copyOf(confirmed.getOrDefault(story, List.of()));
    Consumer<ReadResult<List<Edit.SignOff>>> onAnswer =
        result -> {
          if (!(result instanceof ReadResult.NotNow)) {
            List<String> listed =
                result instanceof ReadResult.Found(var signOffs)
                    ? signOffs.stream().map(Edit.SignOff::statement).toList()
                    : List.of();
            Violation.unless(
                listed.containsAll(due),
                () -> server + " lists " + listed + " of " + due + " for " + story);
            onChecked.run();
          }
        };
    server.node().ifPresent(node -> node.statements().read(listOf(story), onAnswer));
  }

  /// Every node of a healthy cluster lists them all.
  public void checkEverywhere() {
    var unanswered = new ArrayList<SimServer>();
    for (String story : confirmed.keySet()) {
      for (SimServer server : world.cluster.servers()) {
        unanswered.add(server);
        check(story, server, () -> unanswered.remove(server));
      }
    }
    world.time.runUntil(unanswered::isEmpty, 5 * EventQueue.SECOND);
    Violation.unless(unanswered.isEmpty(), () -> unanswered + " cannot list sign-offs");
  }

  private static String listOf(String story) {
    return Names.attachedTo(story, "sign-offs");
  }
}
