package org.quillhouse.node.signoff.feed;

import static java.util.stream.Collectors.toMap;

import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.token.ClockSkew;

/// Puts a page of the [Feed] in order for pushing. The feed may list a revision while an earlier
/// one is delayed, but the story's ledger has both. So each revision is given after all the earlier
/// ones that its reader may lack. That needs no memory, so any two deliverers agree.
public final class RevisionOrder {
  private static final Comparator<SignOffSummary> BY_REVISION =
      Comparator.comparingInt(SignOffSummary::revision);

  private RevisionOrder() {}

  /// @param ledgers of the page's stories
  /// @param caughtUpAt when the reader last had all that was listed, with nothing delayed
  public static List<SignOffSummary> withoutGaps(
      List<SignOffSummary> page, Map<String, SignOffs> ledgers, Instant caughtUpAt) {
    var all = new LinkedHashMap<String, SignOffSummary>();
    page.forEach(it -> all.put(it.id(), it));
    Map<String, SignOffSummary> latest =
        page.stream()
            .collect(toMap(SignOffSummary::uri, it -> it, BinaryOperator.maxBy(BY_REVISION)));
    Instant time = caughtUpAt.minus(ClockSkew.DIFFER_BY_AT_MOST);
    for (SignOffSummary item : latest.values()) {
      SignOffs signOffs = Objects.requireNonNull(ledgers.get(item.story()));
      perhapsUnlistedAt(time, signOffs.outUpTo(item.id()))
          .forEach(it -> all.putIfAbsent(it.id(), signOffs.summaryOf(it)));
    }
    return all.values().stream().sorted(BY_REVISION).toList();
  }

  /// A sign-off is listed once it is filed and its embargo is over. It is surely filed once it can
  /// no longer be under way, or an editor has sent words to follow it.
  private static List<SignOffRecord> perhapsUnlistedAt(Instant time, List<SignOffRecord> item) {
    var filed = new HashSet<String>();
    for (SignOffRecord signOff : item) {
      if (signOff.takenAt().plus(Feed.UNDER_WAY).isBefore(time)) {
        filed.add(signOff.id());
      }
      if (signOff.follows() != null
          && signOff.kind().hasWords()
          && signOff.takenAt().isBefore(time)) {
        filed.add(signOff.follows());
      }
    }
    return item.stream().filter(it -> !filed.contains(it.id()) || it.isEmbargoedAt(time)).toList();
  }
}
