package org.quillhouse.node.signoff.feed;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.quillhouse.node.token.ClockSkew;
import org.quillhouse.text.edit.Edit;

/// Works out what must be added to a backup's sign-offs, since it lacks the votes that were cast
/// after their story was copied.
///
/// - A sign-off that may have gone out since is flagged, as by [FeedRepair], so that it is never
///   called withdrawn.
/// - One that was refused, and that its story lacks, is cancelled. A paused node may have filed it
///   just before the feed log was copied.
///
/// It must see the whole backup first, and keeps about 50 bytes for each sign-off. For one thread.
public final class LostVotes {
  private final Set<Long> inStories = new HashSet<>();

  // Each of these is by the internal story that has the sign-offs.
  private final Set<String> withEmbargoes = new HashSet<>();
  private final Map<String, List<Edit.SignOff>> onlyInFeedLog = new HashMap<>();
  private final Map<String, Set<String>> refused = new HashMap<>();

  /// Whether [#see] wants this internal story.
  public static boolean isToSee(String stored) {
    return stored.startsWith(SignOffs.PREFIX) || stored.startsWith(FeedLog.PREFIX);
  }

  /// Stories' sign-offs should come before the feed log, as in a backup, or it keeps all of that.
  public void see(String stored, List<Edit.SignOff> edits) {
    for (Edit.SignOff edit : edits) {
      if (Ballot.Vote.in(edit.statement()).isPresent()) {
        continue;
      }
      SignOffRecord signOff = SignOffRecord.decode(edit.statement());
      String own = SignOffs.storedAs(signOff.story());
      long key = Long.parseUnsignedLong(signOff.id(), 0, 16, 16);
      if (signOff.embargo().isPresent()) {
        withEmbargoes.add(own);
      }
      if (stored.equals(own)) {
        inStories.add(key);
      } else if (!inStories.contains(key)) {
        onlyInFeedLog.computeIfAbsent(own, _ -> new ArrayList<>()).add(edit);
      }
    }
  }

  /// The request for this sign-off was refused while an attempt was under way.
  public void noteRefused(String story, String id) {
    refused.computeIfAbsent(SignOffs.storedAs(story), _ -> new TreeSet<>()).add(id);
  }

  /// The internal stories that may need more. The backup need not have them.
  public Set<String> stories() {
    var stories = new TreeSet<>(withEmbargoes);
    stories.addAll(refused.keySet());
    return stories;
  }

  /// What to add to one of [#stories], which has `edits` in the backup.
  public List<String> statementsFor(String stored, List<Edit.SignOff> edits, Instant now) {
    var all = new ArrayList<>(edits);
    all.addAll(onlyInFeedLog.getOrDefault(stored, List.of()));
    var statements =
        new ArrayList<>(new SignOffs(all).flagsForLostVotes(now.plus(ClockSkew.DIFFER_BY_AT_MOST)));
    if (refused.containsKey(stored)) {
      var copied = new SignOffs(edits);
      for (String id : refused.get(stored)) {
        if (copied.find(id).isEmpty() && !copied.isCancelled(id)) {
          Ballot ballot = copied.ballotOn(SignOffs.entryOf(id));
          statements.add(ballot.flag().statement());
          ballot.overrule(Ballot.Outcome.WITHDRAWN).forEach(it -> statements.add(it.statement()));
        }
      }
    }
    return statements;
  }
}
