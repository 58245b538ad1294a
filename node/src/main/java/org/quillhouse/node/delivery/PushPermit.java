package org.quillhouse.node.delivery;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.node.signoff.FeedRoutes;

/// Says to whom a revision is to be posted now. A deliverer needs one for each post, and sends
/// nothing more of that post once [#VALID_MILLIS] have passed since it asked.
///
/// @param targets by the customers' names
/// @param next the later revisions that are some customers' next, and can be posted now
/// @param unclaimed those who are owed it, and must ask again as [Claim#ready]
/// @param isForNobody whether it is never to be posted, whatever the customers' records say
/// @param decidedFor those who are to go without it unless they are targets. All others must ask
///   again: their records are in doubt, or they have no URL just now, and may get one back.
/// @param rivalRevisions for each target, the highest earlier one that another deliverer has
///   claimed, or 0. That one's permit may still be valid.
/// @param overtakers for each customer, the highest later one that somebody else may have posted
public record PushPermit(
    Map<String, Target> targets,
    List<FeedRoutes.Push> next,
    Set<String> unclaimed,
    boolean isForNobody,
    Set<String> decidedFor,
    Map<String, Integer> rivalRevisions,
    List<FeedRoutes.Push> overtakers) {
  public static final long VALID_MILLIS = 2_000;

  public boolean isFinalFor(String customer) {
    return isForNobody || decidedFor.contains(customer);
  }

  public Optional<FeedRoutes.Push> nextFor(String customer) {
    return oneFor(customer, next);
  }

  public Optional<FeedRoutes.Push> overtakerFor(String customer) {
    return oneFor(customer, overtakers);
  }

  private static Optional<FeedRoutes.Push> oneFor(String customer, List<FeedRoutes.Push> pushes) {
    return pushes.stream()
        .filter(it -> it.customers().contains(customer))
        .findFirst()
        .map(FeedRoutes.Push::withoutCustomers);
  }

  /// @param deliverer drawn each time that one takes the turn
  /// @param memory drawn each time that it begins to remember what it has posted of this item
  /// @param ready the customers who are owed no earlier revision any more
  public record Claim(String story, String id, long deliverer, long memory, Set<String> ready) {}

  /// @param isBare whether this customer gets the hold or the kill without its words
  public record Target(String url, String format, String secret, boolean isBare) {}
}
