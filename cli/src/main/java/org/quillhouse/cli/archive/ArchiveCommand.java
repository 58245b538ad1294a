package org.quillhouse.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.HistoryReader;
import org.quillhouse.cli.scripts.ScriptLaptop;
import org.quillhouse.node.archive.ArchiveRoutes;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `quillhouse archive`. It closes a story to all but admins, reads it once nothing more can be
/// saved in it, and writes its text into a new story. Each step is idempotent, so an interrupted
/// command can be run again.
@Command(
    name = "archive",
    description = "Sets a story aside for admins only, and carries its text on in a new story.")
public final class ArchiveCommand implements Callable<Integer> {
  private static final int MAX_STEM_LENGTH = 116;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @Spec CommandSpec spec;
  @Mixin FolderOption dir;

  @Parameters(paramLabel = "STORY")
  String story;

  /// Takes a vandal's edits out of the text that goes on. It is off because archiving should
  /// otherwise keep every word. Use it when one user ruined the story. There is no gain to measure.
  /// See journal/decisions/archiving.md.
  @Option(names = "--without", paramLabel = "USER", description = "Leaves this user's edits out.")
  @Nullable String without;

  @Option(
      names = "--after",
      paramLabel = "VERSION",
      description = "Only those after this version, from `history --user`.")
  @Nullable String after;

  /// Shows the result before an order that cannot be taken back. It is off because the command
  /// would then do nothing. Use it before any `--without`. There is no gain to measure.
  /// journal/decisions/archiving.md describes the command.
  @Option(names = "--dry-run", description = "Prints the text that would go on. Changes nothing.")
  boolean dryRun;

  /// Corrects an archiving that kept the wrong text. It is off so that repeating a command that was
  /// cut short finishes it, and does not close the story in which people have carried on. Use it
  /// only if that story is wrong too. There is no gain to measure. See
  /// journal/bugs/wire-scripts-and-backups/operations-guide-was-untrue.md.
  @Option(names = "--again", description = "Carries an archived story on anew, in another story.")
  boolean again;

  @Override
  public Integer call() throws InterruptedException, IOException {
    if (!Names.isValid(story)) {
      throw new ParameterException(spec.commandLine(), "a story's id is " + Names.RULE);
    }
    if (after != null && without == null) {
      throw new ParameterException(spec.commandLine(), "--after needs --without");
    }
    try (var admin = new AdminClient(dir.folder())) {
      var reader = new HistoryReader(admin, dir.folder().clusterFile());
      History draft = reader.read(story);
      Version kept = keptOfUser(draft);
      if (dryRun) {
        System.out.writeBytes(
            carry(draft, kept).texts().getOrDefault(Section.BODY, "").getBytes(UTF_8));
        return 0;
      }
      ArchiveRoutes.Outcome outcome = archive(admin, reader);
      Succession succession = outcome.succession();
      History closed = reader.read(story);
      long epochSeconds = SuccessorText.dateOf(closed, succession.epochSeconds());
      write(carry(closed, kept), epochSeconds, succession.successor(), reader);
      System.err.println(story + " is archived, for admins only. It carries on as:");
      System.out.println(succession.successor());
      if (!outcome.unconfirmed().isEmpty()) {
        System.err.println(
            "Will hear of it when they are back: " + String.join(", ", outcome.unconfirmed()));
      }
      return 0;
    }
  }

  /// The steps of the user in `--without` that stay.
  private Version keptOfUser(History history) {
    if (history.version().isEmpty()) {
      throw new SetupException("there is no story " + story);
    }
    if (without != null && history.authorsOf(without).isEmpty()) {
      throw new SetupException(without + " has not edited " + story);
    }
    return without == null || after == null
        ? Version.EMPTY
        : new UserCutPoints(history, without)
            .upTo(after)
            .orElseThrow(() -> new SetupException("`history --user` has no version " + after));
  }

  private SuccessorText carry(History history, Version kept) {
    return SuccessorText.of(
        TextSnapshot.of(history),
        author -> author.user().equals(without) ? kept.count(author) : history.count(author));
  }

  private ArchiveRoutes.Outcome archive(AdminClient admin, HistoryReader reader) {
    List<Succession> known =
        admin
            .archivedStories()
            .orElseThrow(
                () -> new SetupException("nodes in two racks do not answer; run it again"));
    Optional<String> earlier = find(story, known).map(Succession::successor);
    String successor = earlier.filter(_ -> !again).orElseGet(() -> unusedId(reader, known));
    // Each story in which it was carried on is closed, or the last would stay open to everybody,
    // with the words that were to be left out. There are several if this command was cut short.
    var replaced = new LinkedHashSet<String>();
    while (again && earlier.isPresent() && replaced.add(earlier.get())) {
      earlier = find(earlier.get(), known).map(Succession::successor);
    }
    // The last comes first, so that a command that is cut short leaves none out of the line.
    for (String id : replaced.reversed()) {
      order(admin, id, successor, known);
      System.err.println(
          id + " is archived too. What people have written there is not carried on.");
    }
    return order(admin, story, successor, known);
  }

  private static Optional<Succession> find(String id, List<Succession> known) {
    return known.stream().filter(it -> it.story().equals(id)).findFirst();
  }

  private static ArchiveRoutes.Outcome order(
      AdminClient admin, String id, String successor, List<Succession> known) {
    return admin.order(
        ArchiveRoutes.PATH,
        new ArchiveRoutes.Order(id, successor),
        find(id, known).map(Succession::replaceableAtMillis).orElse(0L),
        ArchiveRoutes.Outcome.class);
  }

  /// Such as `budget.3170`: the lowest number that puts it in the shard of the story's sign-offs,
  /// also after a restore into a cluster with more shards.
  private String unusedId(HistoryReader reader, List<Succession> known) {
    String origin =
        known.stream()
            .filter(it -> it.successor().equals(story))
            .map(Succession::origin)
            .findAny()
            .orElse(story);
    String stem = origin.substring(0, Math.min(origin.length(), MAX_STEM_LENGTH));
    return IntStream.iterate(2, number -> number + 1)
        .mapToObj(number -> stem + "." + number)
        .filter(id -> Shards.positionOf(id) == Shards.positionOf(origin))
        .filter(id -> known.stream().noneMatch(it -> it.successor().equals(id)))
        // One that was replaced before anything was written in it is archived, and empty.
        .filter(id -> find(id, known).isEmpty())
        .filter(id -> isUnwritten(id, reader))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isUnwritten(String id, HistoryReader reader) {
    boolean isUnwritten = reader.read(id).version().isEmpty();
    if (!isUnwritten) {
      System.err.println(
          id
              + " has words already, so it is passed over. After a restore, those may be"
              + " corrections to this story, which an editor must make again.");
    }
    return isUnwritten;
  }

  /// A command saves its claim, and then looks for another's. So of two with different texts, at
  /// most one gets any further.
  private void write(SuccessorText text, long epochSeconds, String successor, HistoryReader reader)
      throws InterruptedException, IOException {
    Author author = text.author(epochSeconds);
    List<Edit> edits = text.edits(epochSeconds);
    Edit claim = edits.getFirst();
    History written = reader.read(successor);
    requireNoRival(claim, successor, written);
    try (var laptop = ScriptLaptop.asAdmin(dir.folder(), successor, SuccessorText.USER, TIMEOUT)) {
      for (Edit edit : edits) {
        if (edit.end() > written.count(author)) {
          laptop.story().take(List.of(edit));
          awaitSaved(laptop, successor);
        }
        if (edit.equals(claim) && written.count(author) <= claim.end()) {
          requireNoRival(claim, successor, reader.read(successor));
        }
      }
    }
  }

  /// A claim that came after this author had gone on is no rival, since its command has stopped.
  private void requireNoRival(Edit claim, String successor, History written) {
    if (written.count(claim.author()) <= claim.end()
        && !written.authorsOf(SuccessorText.USER).stream().allMatch(claim.author()::equals)) {
      throw new SetupException(
          "another command has begun to carry %s on as %s, with other text; read that, and if it is wrong or empty, see --again"
              .formatted(story, successor));
    }
  }

  private void awaitSaved(ScriptLaptop laptop, String successor) throws InterruptedException {
    try {
      laptop.awaitSettled();
    } catch (SetupException e) {
      if (!Limit.BYTES_PER_STORY.refusal().equals(e.getMessage())) {
        throw e;
      }
      throw new SetupException(
          "%s is archived, but only the start of its text fits in %s; raise bytes_per_story on every node, and run this again"
              .formatted(story, successor));
    }
  }
}
