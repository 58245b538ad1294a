package org.quillhouse.sync.node.copying;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.copying.CopySource.RefusedStep;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.Objections;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Transactions;

/// What a home that is copying a story may take from its sources, go without, and pass on (R11).
///
/// Such a home may stand in for a lost vote, so it settles no dispute by itself. It takes unsaved
/// steps, quarantines and evidence only from *intact* sources ([#isIntact]), and what it had before
/// it began to copy binds nobody ([#passesOnPledges]).
public final class CopyRules {
  /// Those who have the story open on this node.
  public interface Subscribers {
    Collection<? extends CopySource> nodes();

    void reopenAll();
  }

  private final LoadedStory story;
  private final StorySync sync;
  private final Objections objections;
  private final Subscribers subscribers;
  private final StoryReplica replica;

  /// The authors whose steps this home takes in spite of its quarantine: see
  /// [#waiveIfSourcesAgree].
  private final Set<Author> waived = new HashSet<>();

  public CopyRules(
      LoadedStory story, StorySync sync, Objections objections, Subscribers subscribers) {
    this.story = story;
    this.sync = sync;
    this.objections = objections;
    this.subscribers = subscribers;
    this.replica = story.replica();
  }

  /// What this home's reports claim. They count only the steps on its disk, and a quarantine tells
  /// a home that is copying to keep no more than that. An old disk (R16) may still be writing steps
  /// that it once voted for, so it claims nothing until its quarantines have been written too.
  public Completeness claim() {
    return sync.isCopying() && !story.hasDisputesOnDisk()
        ? Completeness.PARTIAL
        : story.shard().completeness();
  }

  /// A node that is still copying passes on no quarantine, since it may have dropped steps that a
  /// lost disk voted for.
  public List<Author> quarantinesToPassOn() {
    if (!sync.isInSync() && claim() == Completeness.PARTIAL) {
      return List.of();
    }
    return List.copyOf(replica.quarantined());
  }

  /// A home that is copying takes over its source's quarantines, and keeps no further steps of
  /// those authors than the source has. The source may have dropped some on the word of the lost
  /// disk, and their laptop may have made them again (R8). It first takes the steps that the source
  /// has.
  ///
  /// Any other home takes over its fellow homes' quarantines and keeps its steps, so that their
  /// digests come to match (R12).
  void inherit(String peer, Report report) {
    if (!sync.isCopying() && story.shard().slotOf(peer) >= 0) {
      report.quarantined().forEach(replica::quarantine);
    }
    if (!isCopyingFrom(peer) || !isTrusted(peer)) {
      return;
    }
    for (Author author : report.quarantined()) {
      if (hasStepsOf(report, author) || replica.quarantined().contains(author)) {
        onFork(author, report.count(author));
        if (hasStalePledge(author)) {
          replica.setAside(author, mostThatSourcesHave(author));
        }
      }
    }
    if (story.shard().isUncleanNewcomer()) {
      report.unsaved().stream()
          .map(Vote::author)
          .filter(replica.quarantined()::contains)
          .forEach(this::waiveIfSourcesAgree);
    }
  }

  /// An unclean newcomer may have a quarantine that says nothing about its sources' steps. It has
  /// cast no vote since it joined, so it may do what an empty disk would: take the steps if two
  /// intact sources offer the same, and none lacks them. If they differ later on, it drops them.
  private void waiveIfSourcesAgree(Author author) {
    // A node that was refused offers nothing more, though the pledged part may have come since.
    subscribers.nodes().stream()
        .filter(node ->
            Stream.ofNullable(node.refusedSteps().get(author))
                .anyMatch(step -> step.number() < replica.count(author)))
        .toList()
        .forEach(CopySource::reopen);
    Map<String, Report> sources = intactSources();
    boolean allOfferMore =
        sources.entrySet().stream()
            .allMatch(source ->
                source.getValue().count(author) > replica.count(author)
                    && !nextStepsOffered(Set.of(source.getKey()), author).isEmpty());
    if (sources.size() >= 2
        && allOfferMore
        && nextStepsOffered(sources.keySet(), author).size() == 1
        && waived.add(author)) {
      // So that they offer the steps again.
      subscribers.reopenAll();
    }
  }

  /// Whether this node takes no more of the author's steps, unless they are pledged or saved.
  public boolean refuses(Author author) {
    return replica.quarantined().contains(author)
        && !(waived.contains(author)
            && sync.isCopying()
            && story.shard().isUncleanNewcomer()
            && intactSources().size() >= 2);
  }

  /// Takes no more of the author's steps, unless they are pledged or saved. A home that is copying
  /// may stand in for a vote, so it does this only if a source shows that three votes did not save
  /// the next step.
  public void refuseIfNeverSaved(Author author) {
    if (!sync.isCopying()
        || (!isTooEarly()
            && intactSources().entrySet().stream()
                .filter(it -> wouldHaveWhatThisHomeLacks(it.getKey(), it.getValue()))
                .anyMatch(it -> it.getValue().count(author) <= replica.count(author)))) {
      replica.quarantine(author);
    }
  }

  /// The same for an archived story. A folder that may be old lacks no vote for it, if it has the
  /// note (R23).
  public void refuseAfterArchiving(Author author) {
    Shard shard = story.shard();
    if (shard.isRestored() && shard.notedArchivings().contains(story.id()) && !isTooEarly()) {
      replica.quarantine(author);
    } else {
      refuseIfNeverSaved(author);
    }
  }

  /// Whether this home should put off a step that has come too late (R22, R23). It cannot come into
  /// sync without a second source, and that one may show that the step was never saved.
  public boolean putsOffLateSteps() {
    return sync.isCopying()
        && !story.shard().isCleared()
        && !story.shard().isRecovering()
        && sync.countBelievedSources() < 2;
  }

  /// Whether a step that three votes have saved is on this disk or on that source's. Of two homes
  /// that have only rebooted, at most one is a snapshot. In a rebuild, any disk may lack anything.
  private boolean wouldHaveWhatThisHomeLacks(String source, Report report) {
    Shard shard = story.shard();
    return !shard.isRecovering()
        // The home that a clean newcomer replaces was in every three that have voted.
        && (shard.slotOf(source) >= 0 || shard.isCleanNewcomer())
        && (report.completeness() == Completeness.COMPLETE
            || (report.completeness() == Completeness.UNVERIFIED
                && shard.completeness() == Completeness.UNVERIFIED));
  }

  public void onSetAside(Author author) {
    waived.remove(author);
  }

  /// Another node that stores the story has other content. A home that is still copying may be
  /// standing in for a lost vote, and so takes no side.
  public void onFork(Author author, int number) {
    replica.quarantine(author);
    AuthorProgress progress = replica.find(author);
    if (progress != null && sync.isCopying()) {
      replica.setAside(author, Math.max(number, progress.bound()));
    }
  }

  /// Whether this home has the quarantine of `author` in `report`, and has kept no steps that it
  /// might have to drop for it.
  boolean hasInherited(Report report, Author author) {
    AuthorProgress progress = replica.find(author);
    if (!replica.quarantined().contains(author)) {
      return false;
    }
    return progress == null
        || progress.applied() <= Math.max(report.count(author), progress.saved())
        || (progress.applied() == progress.bound()
            && !awaitsSecondSource()
            && !hasStalePledge(author));
  }

  /// Whether this home has taken over a source's pledge, or may go without it.
  boolean isPledged(Vote vote) {
    AuthorProgress progress = replica.find(vote.author());
    if (progress == null) {
      return false;
    }
    if (replica.has(vote)) {
      return progress.bound() >= vote.count() && progress.isPledgeDurable(vote.count());
    }
    // A complete home that has pledged other content must be able to get in sync, to have it saved.
    // One whose disk may be old must not: it may since have helped to save what `vote` is for.
    return !story.shard().isCopying()
        && objections.isContradictedBefore(vote.author(), progress.pledged());
  }

  /// Whether other homes must take over this node's pledges. A disk that has been away may have one
  /// that its slot has since gone without, and the laptop may have made those edits again (R8). So
  /// it keeps them to itself until it is in sync, unless it has taken its slot back from a node
  /// that was never complete, and so never gave a final quarantine. A node that left two moves ago
  /// binds only homes that are being recovered, and there its pledge may be the last proof of what
  /// was saved.
  public boolean passesOnPledges() {
    return sync.isInSync()
        || !story.hasUnsaved()
        || !story.shard().mayHaveStalePledges()
        || story.shard().isLongGone()
        || sync.reportsOfSources().values().stream()
            .map(Report::completeness)
            .anyMatch(it -> it == Completeness.OWN_VOTES && story.shard().mayCopyFrom(it));
  }

  /// Steps that two pledges have saved are on one of any two intact sources. So if two have
  /// quarantined the author, this home keeps no more than its sources have, as an empty disk would.
  private boolean hasStalePledge(Author author) {
    long quarantines =
        intactSources().values().stream().filter(it -> it.quarantined().contains(author)).count();
    return quarantines >= 2
        && !passesOnPledges()
        && replica.count(author) > mostThatSourcesHave(author);
  }

  /// Of a source that is not intact, only the pledges count.
  private int mostThatSourcesHave(Author author) {
    int most = replica.saved().count(author);
    for (Report report : sync.reportsOfSources().values()) {
      most = Math.max(most, isIntact(report) ? report.count(author) : 0);
      for (Vote pledge : report.pledged()) {
        most = Math.max(most, pledge.author().equals(author) ? pledge.count() : 0);
      }
    }
    return most;
  }

  /// Whether this home cannot yet tell if its pledges are stale.
  private boolean awaitsSecondSource() {
    return !passesOnPledges() && intactSources().size() < 2;
  }

  private boolean hasStepsOf(Report report, Author author) {
    return replica.saved().count(author) >= report.saved().count(author)
        && report.unsavedOf(author).stream().allMatch(replica::has);
  }

  /// Whether this home has caught up with `report` though it lacks some unsaved steps that `peer`
  /// has of `author`. A home that is copying must not keep a rival to them, and must know that
  /// three votes did not save them. Otherwise it waits until the sources have saved or dropped
  /// them.
  boolean mayGoWithout(String peer, Report report, Author author) {
    if (!replica.quarantined().contains(author)) {
      return false;
    }
    if (!isCopyingFrom(peer) || story.shard().isRecovering()) {
      return true;
    }
    // A clean newcomer's own quarantine shows that intact sources have differed, even after it has
    // restarted and lost one of them. A cleared home's shows that it never voted for the steps
    // (R18).
    return takesNoSideAgainst(peer, author)
        && (story.shard().isCleanNewcomer()
            || story.shard().isCleared()
            || doSourcesDiffer(author));
  }

  /// Whether this home takes only the saved steps and the pledges in `report`.
  boolean ignoresUnsaved(String peer, Report report) {
    return sync.isCopying() && !(story.shard().isBoundBy(peer) && isIntact(report));
  }

  public boolean takesPledgesFrom(String peer) {
    return story.shard().isBoundBy(peer) && !isTooEarly();
  }

  /// Whether this home cannot catch up with `report` for now, since it needs a second source first.
  boolean isPuttingOff(String peer, Report report) {
    if (!sync.isCopying() || ignoresUnsaved(peer, report)) {
      return !report.pledged().isEmpty() && isTooEarly();
    }
    return isTrusted(peer)
        ? awaitsSecondSource()
            && report.quarantined().stream().anyMatch(it -> replica.count(it) > report.count(it))
        : !(report.unsaved().isEmpty() && report.quarantined().isEmpty());
  }

  /// Whether the source has all that its slot has voted for, so that its lacking a step shows that
  /// three votes did not save it. A node that never finished copying has only its own votes.
  private boolean isIntact(Report report) {
    return report.inSync()
        || (report.completeness() != Completeness.OWN_VOTES
            && story.shard().mayCopyFrom(report.completeness()));
  }

  private Map<String, Report> intactSources() {
    Map<String, Report> sources = sync.reportsOfSources();
    sources.values().removeIf(report -> !isIntact(report));
    return sources;
  }

  /// Whether a home that is copying takes the unsaved steps that `peer` offers.
  public boolean isTrusted(String peer) {
    return intactSources().containsKey(peer) && !isTooEarly();
  }

  /// Whether this home has too few intact sources to take anything unsaved.
  public boolean isTooEarly() {
    return sync.isCopying() && intactSources().size() < story.shard().sourcesNeededForUnsaved();
  }

  boolean isCopyingFrom(String peer) {
    return sync.isCopying() && story.shard().isBoundBy(peer);
  }

  /// A node offers its steps in order, so one that has offered the next agrees with all before it.
  private boolean takesNoSideAgainst(String peer, Author author) {
    AuthorProgress progress = replica.find(author);
    return progress == null
        || progress.applied() == progress.bound()
        || !nextStepsOffered(Set.of(peer), author).isEmpty();
  }

  /// What three votes have saved is on every source. So it is enough to have all of one source's
  /// steps, or to have been offered two different next steps.
  private boolean doSourcesDiffer(Author author) {
    Map<String, Report> sources = intactSources();
    return sources.values().stream().anyMatch(report -> hasStepsOnDisk(report, author))
        || nextStepsOffered(sources.keySet(), author).size() > 1;
  }

  private boolean hasStepsOnDisk(Report report, Author author) {
    int count = report.count(author);
    return count == 0
        || (hasStepsOf(report, author) && replica.hasOnDisk(Map.entry(author, count)));
  }

  private List<RefusedStep> nextStepsOffered(Set<String> sources, Author author) {
    return subscribers.nodes().stream()
        .filter(node -> sources.contains(node.caller()))
        .flatMap(node -> Stream.ofNullable(node.refusedSteps().get(author)))
        .filter(step -> step.number() == replica.count(author))
        .distinct()
        .toList();
  }

  public void noteRefusedStep(CopySource source, List<Edit> parts, int number) {
    Edit first = parts.getFirst();
    if (sync.isCopying()
        && number == replica.count(first.author())
        && first.number() <= number
        && number < first.end()
        && Transactions.isWhole(parts)) {
      source
          .refusedSteps()
          .put(first.author(), new RefusedStep(number, replica.checksumOfStep(parts, number)));
    }
  }
}
