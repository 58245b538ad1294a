package org.quillhouse.sync.node;

import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.sync.wire.Reply.Report;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Id;
import org.quillhouse.text.Version;

/// Those who were given a barred author's steps as saved, where the homes can no longer tell which
/// content that was (see [Disputes]).
///
/// A node that still has them in memory hands them back unasked, and is believed. A laptop may be
/// the forger's friend. All that it types builds on those steps, and waits while they may yet be
/// saved here. Two homes voted for them, so if two say that they lack them, a vote has been lost.
/// Then the laptop is *stranded*: it is told so, an alarm is raised, and it is asked for them only
/// on an operator's word.
final class Witnesses {
  private static final System.Logger LOG = System.getLogger(Witnesses.class.getName());

  /// What one laptop has that is not saved here.
  private static final class Claim {
    /// Its last step of each such author, and the seats that have said that they lack it.
    final Map<Id, Set<Integer>> lackedBy = new LinkedHashMap<>();

    /// Reports from before this probe may be older than the steps.
    final long probe;

    boolean stranded;
    boolean believed;

    Claim(List<Id> shown, long probe) {
      shown.forEach(last -> lackedBy.put(last, new HashSet<>()));
      this.probe = probe;
    }
  }

  private final Story story;
  private final Node node;
  private final Map<Link, Claim> claims = new LinkedHashMap<>();

  Witnesses(Story story, Node node) {
    this.story = story;
    this.node = node;
  }

  /// The laptop came with `has`, and this copy is now current, disputed edits aside (R10).
  void examine(Link laptop, Version has) {
    List<Id> shown =
        story.copy.barred().stream()
            .filter(author -> !author.user().equals(laptop.caller()))
            .filter(author -> has.count(author) > story.copy.saved().count(author))
            .map(author -> new Id(author, has.count(author) - 1))
            .toList();
    if (!shown.isEmpty()) {
      claims.put(laptop, new Claim(shown, story.upstreams.probeAll()));
    }
  }

  boolean awaitReports() {
    return claims.values().stream().anyMatch(claim -> !claim.stranded);
  }

  /// The caller has checked that `report` is from a home that vouches, at its own placement.
  void hear(int seat, Report report) {
    for (var each : List.copyOf(claims.entrySet())) {
      Claim claim = each.getValue();
      claim.lackedBy.forEach((last, seats) -> {
        if (!claim.stranded && report.probe() >= claim.probe && lacks(report, last)) {
          seats.add(seat);
          if (seats.size() >= 2 && !isSaved(last)) {
            strand(each.getKey(), claim, last.author().user());
          }
        }
      });
    }
  }

  /// Takes an operator's word for `user`, and says whether a laptop of theirs is stranded here.
  boolean believe(String user) {
    var theirs =
        claims.entrySet().stream()
            .filter(each -> each.getValue().stranded && each.getKey().caller().equals(user))
            .toList();
    theirs.forEach(each -> each.getValue().believed = true);
    review();
    return !theirs.isEmpty();
  }

  void onHandBack(Link link, byte[] batch) {
    Claim claim = claims.get(link);
    if (link.isLaptop() && (claim == null || !claim.believed)) {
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
    for (var each : List.copyOf(claims.entrySet())) {
      Link laptop = each.getKey();
      Claim claim = each.getValue();
      List<Id> wanted =
          claim.lackedBy.keySet().stream()
              .filter(last -> !isSaved(last))
              .map(last -> new Id(last.author(), story.copy.saved().count(last.author())))
              .toList();
      if (wanted.isEmpty() && claim.stranded) {
        laptop.reopen();
      } else if (wanted.isEmpty()) {
        forget(laptop);
      } else if (claim.believed) {
        laptop.send(new Reply.Wanted(laptop.id, wanted));
      } else if (!claim.stranded) {
        story.upstreams.probeAll();
      }
    }
  }

  void forget(Link link) {
    Claim claim = claims.remove(link);
    if (claim != null && claim.stranded) {
      node.meters.add(Meter.LAPTOPS_STRANDED, -1);
    }
  }

  private void strand(Link laptop, Claim claim, String forger) {
    claim.stranded = true;
    node.meters.count(Meter.LAPTOPS_STRANDED);
    LOG.log(
        Level.ERROR,
        "Story {0}: {1} is stranded, having been shown words of {2} that are in doubt",
        story.id,
        laptop.caller(),
        forger);
    laptop.refuse(
        false, "words by " + forger + " are in doubt; your edits wait here for an operator");
  }

  private boolean isSaved(Id step) {
    return story.copy.saved().count(step.author()) > step.number();
  }

  private static boolean lacks(Report report, Id step) {
    return report.saved().count(step.author()) <= step.number()
        && report
            .held()
            .noneMatch(vote -> vote.author().equals(step.author()) && vote.count() > step.number());
  }
}
