package org.quillhouse.sync.laptop;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.EmbargoTime;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.NodeFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.Formatter;
import org.quillhouse.text.format.Restyle;

/// A story that a laptop has open. Called only on the laptop's thread.
///
/// An edit is one transaction. It changes the text at once and returns its number, which
/// [LaptopListener#onSaved] later repeats. A bad argument gets an `IllegalArgumentException`, and a
/// closed story or a failed disk a [LaptopException]; then nothing has changed.
public final class OpenStory {
  /// The most characters that one edit may insert or delete.
  public static final int MAX_EDIT_CHARACTERS = Protocol.MAX_TRANSACTION_CHARACTERS;

  private final LocalStory localStory;
  private final Clock clock;
  private final Runnable onClose;
  private @Nullable String closedBecause;

  OpenStory(LocalStory localStory, Clock clock, Runnable onClose) {
    this.localStory = localStory;
    this.clock = clock;
    this.onClose = onClose;
  }

  public String id() {
    return localStory.story();
  }

  /// For reading only. An edit made on it directly would be neither kept nor sent.
  public Replica replica() {
    return open().stored().replica();
  }

  /// A caret at position 0.
  public MovingCaret newCaret() {
    var caret = new MovingCaret(this);
    open().keepInPlace(caret);
    return caret;
  }

  public long insert(int at, String text) {
    Replica replica = replica();
    checkSize(text.codePointCount(0, text.length()));
    return localStory.edit(author ->
        replica.asTypist(at, at, () -> List.of(replica.insert(author, at, text, epochSeconds()))));
  }

  public long delete(int from, int to) {
    Replica replica = replica();
    checkSize((long) to - from);
    if (to - from > Protocol.MAX_TRANSACTION_RANGES) {
      checkRanges(replica.idsBetween(from, to).size());
    }
    return localStory.edit(author ->
        replica.asTypist(from, to, () -> replica.delete(author, from, to, epochSeconds())));
  }

  /// The names `headline` and `note` stand for those sections, whose text is then replaced.
  public long setField(String name, String value) {
    Replica replica = replica();
    Section section = Section.ofField(name).orElse(null);
    if (section != null) {
      return replace(section, value);
    }
    if (NodeFields.isOne(name)) {
      throw new IllegalArgumentException(NodeFields.RULE);
    } else if (name.equals(Embargoes.FIELD) && !EmbargoTime.mayBeEntered(value)) {
      throw new IllegalArgumentException(EmbargoTime.RULE);
    } else if (name.equals(DeskFields.LANGUAGE) && !DeskFields.mayBeLanguage(value)) {
      throw new IllegalArgumentException(DeskFields.LANGUAGE_RULE);
    }
    if (name.equals(Embargoes.FIELD)
        && !localStory.mayBeEditor()
        && Embargoes.isShortened(
            Embargoes.standingAmong(replica.history().fieldChanges()),
            value,
            clock.epochMillis())) {
      throw new IllegalArgumentException(Embargoes.RULE);
    }
    List<String> values = name.equals(StoryState.FIELD) ? valuesForState(value) : List.of(value);
    return localStory.edit(author ->
        values.stream()
            .<Edit>map(it -> replica.setField(author, name, it, epochSeconds()))
            .toList());
  }

  /// A story is a draft only once every hand-in has been taken back by name.
  private List<String> valuesForState(String state) {
    if (state.equals(StoryState.SPIKED.toString())) {
      throw new IllegalArgumentException("this client cannot spike a story: use the editor");
    } else if (StoryState.of(replica().history()) == StoryState.SPIKED) {
      throw new IllegalArgumentException("the story is spiked: bring it back in the editor");
    }
    List<Edit.Field> changes = replica().history().fieldChanges();
    var reader = new StoryState.Reader();
    changes.forEach(reader::add);
    List<String> takeBacks =
        changes.stream()
            .filter(reader::stands)
            .map(it -> StoryState.takeBack(new Id(it.author(), it.number())))
            .toList();
    return state.equals(StoryState.DRAFT.toString()) && !takeBacks.isEmpty()
        ? takeBacks
        : List.of(state);
  }

  public long format(Restyle change) {
    Replica replica = replica();
    return localStory.edit(author -> new Formatter(replica, author, epochSeconds()).format(change));
  }

  /// Applies, keeps and sends edits that this laptop did not make. They must be all the steps of
  /// one of its user's authors, and refer only to what is here. Other laptops may take the same
  /// (R8).
  public long take(List<Edit> edits) {
    return open().take(edits);
  }

  /// How many of this laptop's edits are not yet saved.
  public int unsaved() {
    return open().stored().unsavedEdits().unsavedCount();
  }

  /// The number of this laptop's latest edit, or 0.
  public long lastEdit() {
    return open().stored().unsavedEdits().last();
  }

  /// Why waiting will not get the unsaved edits saved, if it will not.
  public Optional<String> whyNotSaving() {
    return Optional.ofNullable(open().whyNotSaving());
  }

  /// Whether it has caught up with a node, and is getting each edit as it is saved.
  public boolean isLive() {
    return open().isLive();
  }

  /// Why this replica will never be live again, if the story has been archived.
  public Optional<String> whyClosed() {
    return Optional.ofNullable(open().whyClosed());
  }

  /// A time of day since which this replica has had the same text and fields.
  public long unchangedSinceMillis() {
    return open().unchangedSinceMillis();
  }

  public @Nullable StoryWatcher watcher() {
    return open().watcher();
  }

  /// Takes the place of any watcher before.
  public void watch(@Nullable StoryWatcher watcher) {
    open().watch(watcher);
  }

  /// Tells the others where the user is, and asks to hear where they are.
  public void here(byte[] presenceBytes) {
    if (presenceBytes.length == 0 || presenceBytes.length > Protocol.MAX_PRESENCE_BYTES) {
      throw new IllegalArgumentException("presence must be 1 to 400 bytes");
    }
    open().here(presenceBytes.clone());
  }

  /// Unsaved edits are still sent.
  public void close() {
    closeBecause("the story is closed");
  }

  public boolean isClosed() {
    return closedBecause != null;
  }

  void closeBecause(String reason) {
    if (closedBecause == null) {
      closedBecause = reason;
      localStory.leave();
      onClose.run();
    }
  }

  private long replace(Section section, String text) {
    section
        .problemWith(text)
        .ifPresent(problem -> {
          throw new IllegalArgumentException(problem);
        });
    Replica replica = replica();
    checkSize(replica.length(section));
    checkRanges(replica.idsBetween(section, 0, replica.length(section)).size() + 1);
    return text.isEmpty() && replica.length(section) == 0
        ? lastEdit()
        : localStory.edit(author -> replica.replace(author, section, text, epochSeconds()));
  }

  private LocalStory open() {
    if (closedBecause != null) {
      throw new LaptopException(closedBecause);
    }
    return localStory;
  }

  private long epochSeconds() {
    return Math.max(0, clock.epochMillis() / 1000);
  }

  private static void checkRanges(int ranges) {
    if (ranges > Protocol.MAX_TRANSACTION_RANGES) {
      throw new IllegalArgumentException(
          "one edit changes at most 300,000 separately typed pieces");
    }
  }

  private static void checkSize(long characters) {
    if (characters > MAX_EDIT_CHARACTERS) {
      throw new IllegalArgumentException("one edit is at most 4,000,000 characters");
    }
  }
}
