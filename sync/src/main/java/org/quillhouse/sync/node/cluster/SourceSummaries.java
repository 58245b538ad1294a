package org.quillhouse.sync.node.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.sync.protocol.Completeness;

/// What its sources last said of a shard that this home is copying, each on its present connection
/// and in the shard's present generation. That decides which stories the home need not load (R12).
/// For the node's thread.
final class SourceSummaries {
  /// A node that has just started claims nothing until its fellow homes have greeted it. So such a
  /// claim is taken for its last word only when it has lasted for this long.
  private static final int FIRST_WORDS_MILLIS = 200;

  /// How long the copying waits for more sources, without which it would take only part.
  private static final int MORE_SOURCES_MILLIS = 1_000;

  /// @param claim `PARTIAL` unless the source already knew of this start (R15)
  /// @param sinceMillis when it first made that claim
  private record Summary(Completeness claim, List<Long> buckets, long sinceMillis) {}

  private final Shard shard;
  private final Shards shards;
  private final Map<String, Summary> summaries = new HashMap<>(0);
  private long firstMillis;

  SourceSummaries(Shard shard, Shards shards) {
    this.shard = shard;
    this.shards = shards;
  }

  void note(String source, Completeness claim, List<Long> buckets, long nowMillis) {
    firstMillis = summaries.isEmpty() ? nowMillis : firstMillis;
    Summary last = summaries.get(source);
    long sinceMillis = last != null && last.claim() == claim ? last.sinceMillis() : nowMillis;
    summaries.put(source, new Summary(claim, buckets, sinceMillis));
  }

  @Nullable Completeness claimOf(String source) {
    Summary last = summaries.get(source);
    return last == null ? null : last.claim();
  }

  /// The source has since made a claim that does not count.
  void takeBack(String source, long nowMillis) {
    Summary last = summaries.get(source);
    if (last != null && shard.mayCopyFrom(last.claim())) {
      note(source, Completeness.PARTIAL, last.buckets(), nowMillis);
    }
  }

  /// The connection has ended (R15).
  void forget(String source) {
    summaries.remove(source);
  }

  void clear() {
    summaries.clear();
  }

  /// Whether a round with each source that has spoken would put this home in sync. Until then a
  /// story that it loaded would prove nothing, and the next source may make the loading needless.
  ///
  /// @param proofs the rounds that have succeeded already
  boolean areEnough(Map<String, Completeness> proofs, long nowMillis) {
    var claims = new HashMap<>(proofs);
    summaries.forEach((source, it) -> {
      if (shard.mayCopyFrom(it.claim())) {
        claims.put(source, it.claim());
      } else if (nowMillis - it.sinceMillis() >= FIRST_WORDS_MILLIS) {
        claims.putIfAbsent(source, it.claim());
      }
    });
    return shard.isEnoughToBeInSync(claims);
  }

  boolean mayYetGrow(long nowMillis) {
    return nowMillis - firstMillis < MORE_SOURCES_MILLIS;
  }

  /// Whether this home may log the unsaved steps of a source that makes this claim (R5).
  boolean mayGiveUnsaved(String source, Completeness claim) {
    long intact = summaries.keySet().stream().filter(this::isIntact).count();
    return isIntact(source) && isIntact(claim) && intact >= shard.sourcesNeededForUnsaved();
  }

  /// The rule of three equal digests: whether both other homes have had what this disk has of the
  /// story, and none of the three a quarantine in it. A digest includes those, so only this disk's
  /// need be looked up.
  ///
  /// No home then has a rival to any of its steps, or will object to one. That is all that three
  /// votes show, so it does not matter who has pledged the steps, or knows them to be saved.
  ///
  /// A cleared home has lost no pledge that anybody relied on (R18), so it needs only the digest of
  /// a `source` that it may rely on alone.
  boolean areEqualOn(String story, String source) {
    int bucket = shards.bucketOf(story);
    long own = shard.digests().bucket(bucket);
    return !shard.isRecovering()
        && shard.digests().formOf(story) != StoryForm.DISPUTED
        && homesToGoBy(source).stream().allMatch(home -> hasHad(home, bucket, own));
  }

  private List<String> homesToGoBy(String source) {
    Summary summary = summaries.get(source);
    return summary != null && shard.rule().mayRelyOnlyOn(source, summary.claim())
        ? List.of(source)
        : shard.otherHomes();
  }

  private boolean hasHad(String home, int bucket, long digest) {
    Summary summary = summaries.get(home);
    return summary != null && isIntact(summary.claim()) && summary.buckets().get(bucket) == digest;
  }

  private boolean isIntact(String source) {
    Summary summary = summaries.get(source);
    return summary != null && shard.isBoundBy(source) && isIntact(summary.claim());
  }

  private boolean isIntact(Completeness claim) {
    return claim != Completeness.OWN_VOTES && shard.mayCopyFrom(claim);
  }
}
