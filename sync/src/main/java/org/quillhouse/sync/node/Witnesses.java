package org.quillhouse.sync.node;

import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Id;
import org.quillhouse.text.Version;

/// Those who were given a barred author's steps as saved, where the homes can no longer tell which
/// content that was (see [Disputes]).
///
/// A node that still has them in memory hands them back unasked, and is believed. A laptop may be
/// the forger's friend. It is *stranded*, since all that it types builds on those steps: it is told
/// so, an alarm is raised, and it is asked for them only on an operator's word.
final class Witnesses {
  private static final System.Logger LOG = System.getLogger(Witnesses.class.getName());

  private final Story story;
  private final Node node;

  /// For each laptop, the last step that it has of each author that the homes are short of.
  private final Map<Link, List<Id>> stranded = new LinkedHashMap<>();

  private final Set<Link> believed = new HashSet<>();

  Witnesses(Story story, Node node) {
    this.story = story;
    this.node = node;
  }

  /// The laptop came with `has`, and this copy now has all that the homes know to be saved.
  void examine(Link laptop, Version has) {
    List<Id> shown =
        story.copy.barred().stream()
            .filter(author -> !author.user().equals(laptop.caller()))
            .filter(author -> has.count(author) > story.copy.saved().count(author))
            .map(author -> new Id(author, has.count(author) - 1))
            .toList();
    if (!shown.isEmpty()) {
      stranded.put(laptop, shown);
      node.meters.count(Meter.LAPTOPS_STRANDED);
      String forger = shown.getFirst().author().user();
      LOG.log(
          Level.ERROR,
          "Story {0}: {1} is stranded, having been shown words of {2} that are in doubt",
          story.id,
          laptop.caller(),
          forger);
      laptop.refuse(
          false, "words by " + forger + " are in doubt; your edits wait here for an operator");
    }
  }

  /// Takes an operator's word for `user`, and says whether a laptop of theirs is stranded here.
  boolean believe(String user) {
    var theirs = stranded.keySet().stream().filter(link -> link.caller().equals(user)).toList();
    believed.addAll(theirs);
    review();
    return !theirs.isEmpty();
  }

  void onHandBack(Link link, byte[] batch) {
    if (link.isLaptop() && !believed.contains(link)) {
      link.refuse(false, "nobody asked for these edits");
      return;
    }
    List<Edit> edits = Batch.decode(batch, Wire.MAX_BATCH_WEIGHT);
    long weightBefore = story.copy.saved().weight();
    // What does not apply yet is asked for, or handed back, again.
    story.addSaved(
        edits.stream().filter(edit -> story.copy.barred().contains(edit.author())).toList());
    story.settle();
    // A guest passes them on when it hears that the homes lack them.
    story.upstreams.probeAll();
    if (story.copy.saved().weight() > weightBefore) {
      review();
    }
  }

  /// Called each second. A new link makes a laptop that is no longer stranded send its edits again.
  void review() {
    for (var each : List.copyOf(stranded.entrySet())) {
      Link laptop = each.getKey();
      List<Id> wanted =
          each.getValue().stream()
              .filter(last -> story.copy.saved().count(last.author()) <= last.number())
              .map(last -> new Id(last.author(), story.copy.saved().count(last.author())))
              .toList();
      if (wanted.isEmpty()) {
        laptop.reopen();
      } else if (believed.contains(laptop)) {
        laptop.send(new Reply.Wanted(laptop.id, wanted));
      }
    }
  }

  void forget(Link link) {
    believed.remove(link);
    if (stranded.remove(link) != null) {
      node.meters.add(Meter.LAPTOPS_STRANDED, -1);
    }
  }
}
