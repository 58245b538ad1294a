package org.quillhouse.sync.node;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quillhouse.sync.wire.Reply.Report;
import org.quillhouse.sync.wire.Reply.Vote;
import org.quillhouse.sync.wire.Standing;
import org.quillhouse.text.Author;

/// What a node does about an author who has given one id two contents, which only a hostile or
/// cloned laptop does. Three rules keep each seat from voting for both (R5).
///
/// - Once two homes are found to differ, the author is *barred*: no node takes another unsaved step
///   of it. The bar is on disk, and reports carry it to every home there is or will be.
/// - A node keeps the content that it has, and votes for it, until another is saved or two homes
///   contradict it.
/// - A home that is catching up may have lost a vote, and so *abstains*: of a barred author it
///   keeps only what its seat is known to have voted for. If that lost vote had decided the matter,
///   then only [Witnesses] can tell how.
final class Disputes {
  private final Story story;
  private final Copy copy;

  /// For each author, the homes that have other content than this node, and from which step. They
  /// go by seat, so that a home and the one that replaces it do not count as two.
  private final Map<Author, Map<Integer, Integer>> contradicted = new HashMap<>();

  /// How far this seat is known to have voted for the content that is here.
  private final Map<Author, Integer> voted = new HashMap<>();

  /// The votes of the home that this one replaces.
  private List<Vote> inherited = List.of();

  Disputes(Story story) {
    this.story = story;
    this.copy = story.copy;
    if (story.shard.isFit()) {
      rememberVotes();
    }
  }

  /// The home in `seat` will not take what this node offered it for a step of `author`.
  void onContradicted(int seat, Author author, int number) {
    int saved = copy.saved().count(author);
    if (number < saved) {
      press(author);
      return;
    }
    if (number >= copy.count(author)) {
      return;
    }
    copy.bar(author);
    var homes = contradicted.computeIfAbsent(author, _ -> new HashMap<>());
    // A difference over a step that has since been saved is over.
    homes.values().removeIf(from -> from < saved);
    homes.merge(seat, number, Math::min);
    if (homes.size() >= 2) {
      copy.setAside(author, Collections.max(homes.values()));
    }
    story.voice.onDispute();
    story.settle();
  }

  /// Objections to steps that have since been saved no longer count, so the homes are asked afresh.
  void press(Author author) {
    Track track = copy.find(author);
    if (track != null && track.saved() < track.applied()) {
      story.upstreams.relay(List.of(track.next().edit().slice(track.saved(), track.saved() + 1)));
    }
  }

  /// All that is here may have had this node's vote, so it must not abstain from it later.
  void rememberVotes() {
    copy.unsettled().forEach(track -> voted.put(track.author, track.applied()));
  }

  /// The disk has been found to be old, so its seat may since have voted for something else.
  void forgetVotes() {
    voted.clear();
    inherited = List.of();
  }

  /// A home's objections go with its link, as its votes do. Whoever comes back may not keep to
  /// them.
  void forget(int seat) {
    contradicted.values().removeIf(homes -> homes.remove(seat) != null && homes.isEmpty());
  }

  /// Takes over the bars of `peer`, but not so soon that they keep out a content which this home
  /// should vote for.
  void onReport(String peer, Report report) {
    boolean isPredecessor = story.shard.predecessor().equals(Optional.of(peer));
    if (isPredecessor && report.standing() == Standing.FIT) {
      inherited = report.held().toList();
    }
    if (report.barred().isEmpty()) {
      return;
    }
    var bars = new LinkedHashSet<>(report.barred());
    if (story.upstreams.awaitedPredecessor().isPresent()) {
      // A newcomer first takes its seat's votes.
      bars.removeIf(_ -> !isPredecessor);
      report.held().filter(vote -> !copy.has(vote)).map(Vote::author).forEach(bars::remove);
    } else if (story.voice.vouches() && !story.upstreams.isCopying()) {
      // The peer's offer is on its way, and this home's vote may decide. Repair brings the bar.
      report.held().map(Vote::author).forEach(bars::remove);
    }
    bars.forEach(copy::bar);
    story.settle();
  }

  /// Called before anything can make this home vouch.
  void abstain() {
    if (!story.isHome() || story.voice.vouches() || story.shard.hasCaughtUp()) {
      return;
    }
    inherited.stream().filter(copy::has).forEach(vote -> voted.put(vote.author(), vote.count()));
    for (Author author : List.copyOf(copy.barred())) {
      int keep = Math.max(voted.getOrDefault(author, 0), copy.saved().count(author));
      if (keep < copy.count(author)) {
        copy.setAside(author, keep);
      }
    }
  }

  /// The steps from which other homes have other content. What comes before may be common ground.
  List<Integer> partings(Author author) {
    var homes = contradicted.get(author);
    return homes == null ? List.of() : homes.values().stream().distinct().sorted().toList();
  }

  /// Whether the user's unsaved edits may never be saved, so that nobody should wait for them.
  boolean involves(String user) {
    return !contradicted.isEmpty()
        && contradicted.keySet().stream().anyMatch(author -> author.user().equals(user));
  }
}
