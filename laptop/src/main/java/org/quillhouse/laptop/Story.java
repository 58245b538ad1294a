package org.quillhouse.laptop;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.MovingCaret;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Style;
import org.quillhouse.text.history.Version;

/// A laptop's open replica of a story, with a caret. Positions count code points of the body, and
/// ranges are half-open.
///
/// An edit changes the text at once and returns its number, which counts from 1, goes on after a
/// restart, and comes back in `LaptopListener.onSaved`. A bad argument gets an
/// `IllegalArgumentException`, and a closed story or a failed disk a `LaptopException`; then
/// nothing has changed.
///
/// Others' edits move the text between any two calls. To read it and then edit at what you read, do
/// both in one task on [Laptop#thread].
public final class Story implements AutoCloseable {
  private final Laptop laptop;
  private final OpenStory story;
  private final MovingCaret caret;
  private final Runnable onClose;
  private boolean isClosed;

  Story(Laptop laptop, OpenStory story, Runnable onClose) {
    this.onClose = onClose;
    this.laptop = laptop;
    this.story = story;
    caret = story.newCaret();
  }

  public String id() {
    return story.id();
  }

  public int length() {
    return call(() -> story.replica().length());
  }

  public String text() {
    return call(() -> story.replica().text());
  }

  public String text(int from, int to) {
    return call(() -> story.replica().text(from, to));
  }

  /// The caret starts at 0, and sticks to the character on its left.
  public int caret() {
    return call(caret::position);
  }

  public void moveCaret(int position) {
    run(() -> caret.moveTo(position));
  }

  /// Inserts at the caret.
  public long type(String text) {
    return call(() -> insert(caret(), text));
  }

  /// Leaves the caret after the text.
  public long insert(int at, String text) {
    return call(() -> {
      long edit = story.insert(at, text);
      moveCaret(at + text.codePointCount(0, text.length()));
      return edit;
    });
  }

  /// Leaves the caret where the text was.
  public long delete(int from, int to) {
    return call(() -> {
      long edit = story.delete(from, to);
      moveCaret(from);
      return edit;
    });
  }

  /// The headline, the slug and the like.
  public SortedMap<String, String> fields() {
    return call(() -> {
      var fields = Embargoes.fieldsOf(story.replica().history());
      fields.remove(Mark.FIELD);
      StoryState state = StoryState.of(story.replica().history());
      if (state != StoryState.DRAFT || fields.containsKey(StoryState.FIELD)) {
        fields.put(StoryState.FIELD, state.toString());
      }
      for (Section section : List.of(Section.HEADLINE, Section.NOTE)) {
        String text = story.replica().text(section);
        fields.compute(section.fieldName(), (_, _) -> text.isEmpty() ? null : text);
      }
      return fields;
    });
  }

  /// The `headline` and the `note` are shared text, of at most 4,000 characters. Setting one
  /// replaces the words that this replica has, so those that a colleague has written meanwhile
  /// stay. A headline has no line breaks. Emptying what is empty makes no edit, and returns the
  /// last one's number.
  public long setField(String name, String value) {
    return call(() -> story.setField(name, value));
  }

  /// Gives the characters from `from` up to `to` a style, or the paragraphs that they are in.
  public long format(int from, int to, Style style) {
    return call(() -> story.format(new Restyle(from, to, style, Style.ON)));
  }

  /// Links them to an http, https, mailto or tel address.
  public long link(int from, int to, String address) {
    return call(() -> story.format(new Restyle(from, to, Style.LINK, address)));
  }

  /// Takes a style off.
  public long unformat(int from, int to, Style style) {
    return call(() -> story.format(new Restyle(from, to, style, null)));
  }

  /// The body with its formatting. O(story), on the caller's thread.
  public FormattedText formatted() {
    return FormattedText.of(read(replica -> TextSnapshot.of(replica.history())));
  }

  /// The same as an HTML fragment.
  public String html() {
    return Html.of(formatted());
  }

  /// Looks at the replica, which `reader` must neither change nor keep.
  public <T> T read(Function<Replica, T> reader) {
    return call(() -> reader.apply(story.replica()));
  }

  /// See [OpenStory#take].
  public long take(List<Edit> edits) {
    return call(() -> story.take(edits));
  }

  /// How many of this laptop's edits are not yet saved.
  public int unsaved() {
    return call(story::unsaved);
  }

  /// Completes once this laptop's edits so far are saved, however long an outage lasts. It fails
  /// with a `LaptopException` if they are refused for good, or the laptop stops or its disk fails.
  public CompletableFuture<@Nullable Void> saved() {
    return call(() -> {
      if (story.unsaved() == 0) {
        return CompletableFuture.<@Nullable Void>completedFuture(null);
      }
      String obstacle = story.whyNotSaving().orElse(null);
      return obstacle == null
          ? laptop.saveWaiters().add(id(), story.lastEdit())
          : CompletableFuture.<@Nullable Void>failedFuture(new LaptopException(obstacle));
    });
  }

  /// Whether it has caught up with a node, and is getting each edit as it is saved.
  public boolean isLive() {
    return call(story::isLive);
  }

  /// Why this replica will never be live again, if the story has been archived.
  public Optional<String> whyClosed() {
    return call(story::whyClosed);
  }

  /// Since when this replica has had the same text and fields.
  public Instant unchangedSince() {
    return Instant.ofEpochMilli(call(story::unchangedSinceMillis));
  }

  /// Which edits this replica has. Replicas with equal versions have equal texts.
  public Version version() {
    return call(() -> story.replica().history().version());
  }

  /// Tells the others where the user is, in 1 to 400 bytes that nodes pass on unread.
  public void here(byte[] presenceBytes) {
    run(() -> story.here(presenceBytes));
  }

  /// Unsaved edits are still sent, and others who have opened the story keep it.
  @Override
  public void close() {
    laptop.run(() -> {
      if (!isClosed) {
        isClosed = true;
        onClose.run();
      }
    });
  }

  private <T> T call(Supplier<T> task) {
    return laptop.call(() -> {
      if (isClosed) {
        throw new LaptopException("the story is closed");
      }
      return task.get();
    });
  }

  private void run(Runnable task) {
    call(() -> {
      task.run();
      return true;
    });
  }
}
