package org.quillhouse.cli.common;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.PushRevocation;
import org.quillhouse.node.signoff.item.SignedText;
import tools.jackson.core.JacksonException;

/// The folder `customers` in an operator's folder, by which `customer set` outlives its cluster. It
/// has each customer's record as that command last left it, and each user's last revocation.
public record CustomerNotes(Path clusterFolder) {
  private static final String SUFFIX = ".json";
  private static final String REVOKED_SUFFIX = ".revoked";

  /// @param at by the operator's clock, as a record's note is
  /// @param epochSeconds as the cluster ordered it
  /// @param isCustomer whether the command knew that the user has a record
  public record Revoked(Instant at, String name, long epochSeconds, boolean isCustomer)
      implements Json.OfAnyRelease {}

  /// @param issuedAt as in a [PushRevocation]. Notes from before 0.5.0 lack it.
  private record Note(Instant at, Customer customer, long issuedAt) implements Json.OfAnyRelease {
    String name() {
      return customer.terms().name();
    }
  }

  /// Gives this process the one turn to change a customer and [#save] it, until the result is
  /// closed. Otherwise the command that ends last would leave its note, though the cluster had
  /// taken another's record after it.
  public Closeable takeTurn(String name) {
    try {
      DurableFiles.createPrivateFolder(folder());
      var lock = FileChannel.open(fileOf(name, ".lock"), CREATE, WRITE);
      if (lock.tryLock() == null) {
        lock.close();
        throw new SetupException(
            "another `customer set` of " + name + " is under way; let it finish, or end it");
      }
      return lock;
    } catch (IOException _) {
      // Nor can a note be saved here, and `save` says why.
      return () -> {};
    }
  }

  public void save(Customer customer, long issuedAt, Instant now) throws IOException {
    write(new Note(now, customer.withPastEndedAt(now), issuedAt));
  }

  public void save(Revoked revoked) throws IOException {
    DurableFiles.createPrivateFolder(folder());
    DurableFiles.writeSecret(fileOf(revoked.name, REVOKED_SUFFIX), Json.pretty(revoked));
  }

  public boolean hasRecordOf(String name) {
    return Files.exists(fileOf(name, SUFFIX));
  }

  /// What these folders know of each customer's revocation. A record undoes any that was noted
  /// before it, though a cluster that had lost that one could not tell it so.
  public static Map<String, PushRevocation> revocationsIn(List<Path> clusterFolders)
      throws IOException {
    List<Note> notes = since(Instant.MIN, clusterFolders);
    var known = new TreeMap<String, PushRevocation>();
    for (Note note : notes) {
      known.merge(note.name(), new PushRevocation(0, note.issuedAt), PushRevocation::with);
    }
    for (Revoked it : revokedIn(clusterFolders)) {
      boolean isUndone =
          notes.stream().anyMatch(n -> n.name().equals(it.name) && n.at.isAfter(it.at));
      var revocation = new PushRevocation(it.epochSeconds, isUndone ? it.epochSeconds + 1 : 0);
      known.merge(it.name, revocation, PushRevocation::with);
    }
    return known;
  }

  /// The customers whose last revocation here is later than any in the other folders.
  ///
  /// @param ofAnyUser whether to name users who were not known to be customers too
  public List<String> revokedLaterThanIn(Instant time, List<Path> others, boolean ofAnyUser)
      throws IOException {
    Map<String, PushRevocation> known = revocationsIn(others);
    return revokedIn(List.of(clusterFolder)).stream()
        .filter(it -> (ofAnyUser || it.isCustomer) && !it.at.isBefore(time))
        .filter(
            it -> it.epochSeconds > known.getOrDefault(it.name, PushRevocation.NONE).revokedAt())
        .map(Revoked::name)
        .toList();
  }

  /// Earliest first.
  private static List<Revoked> revokedIn(List<Path> clusterFolders) throws IOException {
    var all = new ArrayList<Revoked>();
    for (Path each : clusterFolders) {
      all.addAll(new CustomerNotes(each).all(REVOKED_SUFFIX, Revoked.class));
    }
    return all.stream().sorted(Comparator.comparing(Revoked::at)).toList();
  }

  /// Keeps what a restore repeats, for a later restore of the same backup.
  public void copyFrom(Instant time, List<Path> clusterFolders) throws IOException {
    for (Note note : since(time, clusterFolders)) {
      write(note);
    }
    for (Revoked revoked : revokedIn(clusterFolders)) {
      if (!revoked.at.isBefore(time)) {
        save(revoked);
      }
    }
  }

  /// The records that were set in any of these folders since `time`, earliest first.
  public static List<Customer> setSince(Instant time, List<Path> clusterFolders)
      throws IOException {
    return since(time, clusterFolders).stream().map(Note::customer).toList();
  }

  /// The customers that were set here since `time`, and later than in any of the other folders.
  public List<String> namesNewerThanIn(Instant time, List<Path> others) throws IOException {
    List<Note> known = since(time, others);
    return since(time, List.of(clusterFolder)).stream()
        .filter(own ->
            known.stream().noneMatch(it -> it.name().equals(own.name()) && !it.at.isBefore(own.at)))
        .map(Note::name)
        .toList();
  }

  private static List<Note> since(Instant time, List<Path> clusterFolders) throws IOException {
    var notes = new ArrayList<Note>();
    for (Path each : clusterFolders) {
      notes.addAll(new CustomerNotes(each).all(SUFFIX, Note.class));
    }
    return notes.stream()
        .filter(it -> !it.at.isBefore(time))
        .distinct()
        .sorted(Comparator.comparing(Note::at))
        .toList();
  }

  private void write(Note note) throws IOException {
    DurableFiles.createPrivateFolder(folder());
    DurableFiles.writeSecret(fileOf(note.name(), SUFFIX), Json.pretty(note));
  }

  private Path fileOf(String name, String suffix) {
    return folder().resolve(SignedText.sha256Of(name) + suffix);
  }

  private <T> List<T> all(String suffix, Class<T> type) throws IOException {
    if (Files.notExists(folder())) {
      return List.of();
    }
    var notes = new ArrayList<T>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder(), "*" + suffix)) {
      for (Path file : files) {
        try {
          notes.add(Json.readAnswer(Files.readAllBytes(file), type));
        } catch (JacksonException e) {
          throw new IOException(
              file + " is damaged; delete it, and repeat its `customer set` or `revoke`", e);
        }
      }
    }
    return notes;
  }

  private Path folder() {
    return clusterFolder.resolve("customers");
  }
}
