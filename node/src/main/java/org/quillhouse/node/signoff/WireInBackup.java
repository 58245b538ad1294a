package org.quillhouse.node.signoff;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.ledger.CachedLedger;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.PushRevocation;
import org.quillhouse.node.signoff.customer.WireLoss;
import org.quillhouse.node.signoff.feed.FeedLanes;
import org.quillhouse.node.signoff.feed.RestoredLedgers;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.sync.node.Backups;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Adds what [RestoredLedgers] asks for to a backup's stories, on their way into a new cluster. A
/// story whose sign-offs cannot be understood is restored as it is, since that must not keep a
/// cluster from its other stories. For one thread.
public final class WireInBackup {
  private static final Logger LOG = LoggerFactory.getLogger(WireInBackup.class);

  /// Hands over each story of the backup.
  public interface Stories {
    void forEach(Consumer<BackupEntry> each) throws IOException;
  }

  private final RandomGenerator random = new SecureRandom();
  private final RestoredLedgers ledgers;
  private final Map<String, GossipMap.Entry> orders = new HashMap<>();
  private final Set<String> unreadable = new HashSet<>();

  private Map<String, PushRevocation> revocations = Map.of();
  private List<Customer> laterCustomers = List.of();

  public WireInBackup(Instant now) {
    ledgers = new RestoredLedgers(now, random);
    orders.putAll(Rebuilds.restoredAt(now));
  }

  /// Without this it amends nothing, which is right only if nothing was signed off after the
  /// backup.
  public void holdEmbargoesIn(Stories backup) throws IOException {
    backup.forEach(this::see);
  }

  /// Has these records set after the backup's own.
  public void repeatCustomers(List<Customer> later, Map<String, PushRevocation> noted) {
    revocations = noted;
    laterCustomers = later;
  }

  /// The story as it is to be restored.
  public BackupEntry amend(BackupEntry entry) {
    FeedLanes.spareOf(entry.story()).map(CoreSignOffStore::orderToOpen).ifPresent(orders::putAll);
    orders.putAll(CachedLedger.announcementOf(entry.story()));
    try {
      return withAdditions(entry);
    } catch (RuntimeException e) {
      warnOf(entry, e);
      unreadable.add(entry.story());
      return entry;
    }
  }

  private BackupEntry withAdditions(BackupEntry entry) {
    if (entry.story().equals(Customers.STORED_AS) && !laterCustomers.isEmpty()) {
      return withLaterCustomers(entry);
    } else if (!ledgers.stories().contains(entry.story())) {
      return entry;
    }
    var batches = new ArrayList<>(entry.batches());
    List<String> added = ledgers.statementsFor(entry.story(), Backups.signOffsIn(batches));
    batches.addAll(Backups.batchesOf(added, random.nextLong()));
    return new BackupEntry(entry.story(), batches, entry.time());
  }

  private BackupEntry withLaterCustomers(BackupEntry entry) {
    var batches = new ArrayList<>(entry.batches());
    List<String> statements =
        Backups.signOffsIn(batches).stream().map(it -> it.statement()).toList();
    batches.addAll(
        Backups.batchesOf(
            Customers.statementsToSet(laterCustomers, revocations, statements, random),
            random.nextLong()));
    laterCustomers = List.of();
    return new BackupEntry(entry.story(), batches, entry.time());
  }

  /// The stories to restore that the backup lacks. Ask once [#amend] has had all that it has.
  public List<BackupEntry> newStories() {
    var lacking = new ArrayList<>(ledgers.stories());
    if (!laterCustomers.isEmpty()) {
      lacking.add(Customers.STORED_AS);
    }
    lacking.removeAll(unreadable);
    return lacking.stream()
        .map(story -> amend(new BackupEntry(story, List.of())))
        .filter(entry -> !entry.batches().isEmpty())
        .toList();
  }

  /// The orders that date the restore, and open the backup's spare lanes in the new cluster.
  public Map<String, GossipMap.Entry> orders() {
    var all = new HashMap<>(orders);
    all.putAll(WireLoss.ordersNaming(ledgers.dropped()));
    return all;
  }

  /// For the operator: a line for each item that now waits for an editor, or nothing.
  public String report() {
    return reportOfHeld() + reportOfDropped();
  }

  private String reportOfDropped() {
    List<SignOffRecord> dropped = ledgers.dropped();
    return dropped.isEmpty()
        ? ""
        : dropped.stream()
            .map(it -> "  %s%n".formatted(WireLoss.lineFor(it)))
            .collect(Collectors.joining("", WireLoss.DROPPED + System.lineSeparator(), ""));
  }

  private String reportOfHeld() {
    List<SignOffRecord> held = ledgers.held();
    return held.isEmpty()
        ? ""
        : held.stream()
            .map(it ->
                "  %s: version %d by %s%s%n"
                    .formatted(
                        it.story(),
                        it.revision(),
                        it.by(),
                        it.embargo().map(end -> ", embargoed until " + end).orElse("")))
            .collect(
                Collectors.joining(
                    "",
                    "These items may have been killed since the backup, so each is held until an editor releases it:%n"
                        .formatted(),
                    ""));
  }

  private void see(BackupEntry entry) {
    try {
      if (RestoredLedgers.isToSee(entry.story())) {
        ledgers.see(entry.story(), Backups.signOffsIn(entry.batches()));
      }
    } catch (RuntimeException e) {
      warnOf(entry, e);
    }
  }

  private static void warnOf(BackupEntry entry, RuntimeException problem) {
    LOG.warn("{} is restored unchecked: {}", entry.story(), problem.toString());
  }
}
