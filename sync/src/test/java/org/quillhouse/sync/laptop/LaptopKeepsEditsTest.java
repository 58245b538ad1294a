package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.laptop.store.AddressBook;
import org.quillhouse.sync.laptop.store.FolderIndex;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;

/// R8 and R9, as the laptop keeps them.
class LaptopKeepsEditsTest {
  private static final Author BEN = new Author("ben", 1);

  private final LaptopFixture fixture = new LaptopFixture(1);

  @Test
  void anEditIsSentAtOnceButNotSavedUntilItIsOnThisDiskToo() {
    OpenStory story = fixture.open(fixture.start(false), "budget");
    fixture.syncMillis = 50;

    story.insert(0, "Hello");
    fixture.pass(0);
    fixture.calls.getFirst().acknowledge();

    assertThat(fixture.events).containsExactly("link a1");
    fixture.pass(50);
    assertThat(fixture.events).containsExactly("link a1", "saved 1");
  }

  @Test
  void noNumberOfAuthorsMakesAnOpenTooLargeToSend() {
    OpenStory story = fixture.open(fixture.start(false), "budget");
    Call node = fixture.calls.getFirst();
    story.insert(0, "x");
    Author own = story.replica().idAt(0).author();
    node.say(new Reply.Saved(1, List.of(new Reply.Ack(own.nonce(), 1))));
    var table = new AuthorTable();
    for (int nonce = 0; nonce < 10_000; nonce++) {
      var author = new Author("m".repeat(Author.MAX_USER_BYTES), nonce);
      var edit = new Edit.Insert(author, 0, null, null, Side.RIGHT, "many");
      node.say(new Reply.Edits(1, Batch.encode(List.of(edit), table), List.of()));
    }

    node.say(new Reply.Reopen(1));

    assertThat(node.heard)
        .filteredOn(request -> request instanceof Request.Open open && open.subscriptionId() == 2)
        .singleElement()
        .matches(open -> RequestCodec.encode(open).length < Protocol.MAX_REQUEST_BYTES)
        .matches(open -> ((Request.Open) open).version().count(own) == 1);
  }

  @Test
  void aPowerCutAtAnyMomentKeepsEverySavedEditAndTheWordsThatItWasTypedInto() {
    int compactions = 0;
    for (long seed = 0; seed < 200; seed++) {
      var cut = new LaptopFixture(seed);
      OpenStory story = cut.open(cut.start(false), "budget");
      Call node = cut.calls.getFirst();
      var bens = new Replica();
      var table = new AuthorTable();
      var textAfter = new ArrayList<>(List.of(""));
      for (int keys = cut.random.nextInt(1, 150); keys > 0; keys--) {
        node.say(
            new Reply.Edits(
                1, Batch.encode(List.of(bens.insert(BEN, 0, "b", 0)), table), List.of()));
        story.insert(1, "a");
        textAfter.add(story.replica().text());
        cut.pass(cut.random.nextInt(2));
        node.acknowledge();
      }
      int saved = textAfter.size() - 1 - story.unsaved();

      cut.cutPower();
      OpenStory again = cut.open(cut.start(true), "budget");
      String text = again.replica().text();
      int kept = (int) again.insert(0, "!") - 1;

      assertThat(kept).as("seed %d", seed).isGreaterThanOrEqualTo(saved);
      assertThat(text).as("seed %d", seed).endsWith(textAfter.get(kept));
      assertThat(text.chars().filter(letter -> letter == 'a')).hasSize(kept);
      compactions += cut.renames;
    }
    assertThat(compactions).isGreaterThan(100);
  }

  @Test
  void aRestartSendsWhatIsUnsavedUnaskedAndLoadsNoOtherStory() {
    LaptopMachine laptop = fixture.start(false);
    OpenStory finished = fixture.open(laptop, "weather");
    finished.insert(0, "Rain");
    fixture.pass(1);
    fixture.calls.getFirst().acknowledge();
    finished.close();
    laptop.offline();
    fixture.open(laptop, "verdict").insert(0, "Guilty");
    fixture.pass(1);

    fixture.cutPower();
    fixture.filesRead.clear();
    fixture.events.clear();
    fixture.start(false);
    fixture.calls.getFirst().welcome();
    fixture.calls.getFirst().acknowledge();
    fixture.pass(1);

    assertThat(fixture.filesRead).containsExactly(AddressBook.FILE, FolderIndex.fileOf("verdict"));
    assertThat(fixture.events).containsExactly("link a1", "saved 1");
    assertThat(fixture.calls.getFirst().heard.getLast()).isEqualTo(new Request.Close(1));
  }

  @Test
  void aRestartBringsANewAuthorAndGoesOnCounting() {
    fixture.open(fixture.start(true), "budget").insert(0, "One");
    fixture.pass(1);
    fixture.cutPower();

    OpenStory story = fixture.open(fixture.start(true), "budget");

    assertThat(story.insert(3, " two")).isEqualTo(2);
    assertThat(story.replica().history().authorsOf("ana")).hasSize(2);
  }

  @Test
  void anEditThatTheClusterHasLostIsSentAgainThoughItWasAcknowledged() {
    LaptopMachine laptop = fixture.start(false);
    fixture.open(laptop, "budget").insert(0, "Hello");
    fixture.pass(1);
    fixture.calls.getFirst().acknowledge();

    laptop.offline();
    laptop.online();
    fixture.calls.getLast().goLive();

    assertThat(fixture.calls.getLast().offered).isEqualTo(fixture.calls.getFirst().offered);
  }

  @Test
  void aHugePasteGoesUpAWindowAtATime() {
    fixture.open(fixture.start(false), "budget").insert(0, "x".repeat(1_000_000));
    Call node = fixture.calls.getFirst();
    fixture.pass(1);

    for (int windows = 0, received = 0; windows < 5; windows++) {
      assertThat(node.offered.stream().skip(received).mapToInt(Edit::weight).sum())
          .isLessThanOrEqualTo(Protocol.WINDOW_WEIGHT);
      received = node.offered.size();
      node.confirmUpload(node.offered.getLast().end());
    }
    assertThat(node.offered.getLast().end()).isEqualTo(1_000_000);
    node.confirmUpload(1_000_000);
    assertThat(fixture.events).containsExactly("link a1");
    node.acknowledge();

    assertThat(fixture.events).containsExactly("link a1", "saved 1");
  }

  @Test
  void aBusyNodeIsAskedAgainUnaidedButAFirmRefusalWaitsForTheNextToken() {
    LaptopMachine laptop = fixture.start(false);
    fixture.open(laptop, "budget").insert(0, "Hello");
    Call node = fixture.calls.getFirst();
    fixture.pass(1);

    node.say(new Reply.Refused(1, true, "busy"));
    fixture.pass(100);
    assertThat(node.offered).hasSize(2);

    node.say(new Reply.Refused(1, false, "readers may not edit"));
    fixture.pass(1_000);
    assertThat(node.offered).hasSize(2);

    laptop.renew("a better token");
    node.acknowledge();
    assertThat(node.offered).hasSize(3);
    assertThat(fixture.events)
        .endsWith("refused: busy", "refused: readers may not edit", "saved 1");
  }

  @Test
  void aRefusalStandsThoughAnEarlierEditIsSavedAfterIt() {
    OpenStory story = fixture.open(fixture.start(false), "budget");
    Call node = fixture.calls.getFirst();
    fixture.syncMillis = 50;
    story.insert(0, "Hello");
    fixture.pass(1);
    node.acknowledge();
    story.insert(5, "!");
    node.say(new Reply.Refused(1, false, "the story is full"));

    fixture.pass(200);

    assertThat(fixture.events).endsWith("refused: the story is full", "saved 1");
    assertThat(story.whyNotSaving()).contains("the story is full");
  }

  @Test
  void aLaptopStopsThoughItsDiskFailedWhileItWroteTheMembers() {
    LaptopMachine laptop = fixture.start(false);
    fixture.syncMillis = 1_000_000;
    fixture.calls.getFirst().welcome();
    laptop.onDiskFailure("it is full");

    laptop.stop(() -> fixture.events.add("stopped"));

    assertThat(fixture.events).endsWith("stopped");
  }

  @Test
  void aClonesCaretStaysAfterItsOwnWordsWhenTheyGetNewIds() {
    OpenStory story = fixture.open(fixture.start(false), "budget");
    Call node = fixture.calls.getFirst();
    story.insert(0, "[The jury ");
    MovingCaret caret = story.newCaret();
    caret.moveTo(10);
    fixture.pass(1);
    Edit twins = new Replica().insert(node.offered.getFirst().author(), 0, "He is guilty.", 0);

    node.say(new Reply.Edits(1, Batch.encode(List.of(twins), new AuthorTable()), List.of()));
    node.say(new Reply.Chunk(2, 0, false, Batch.pack(List.of(twins)), List.of()));
    story.insert(caret.position(), "is out]");

    assertThat(story.replica().text()).contains("[The jury is out]", "He is guilty.");
  }

  @Test
  void aWatchedDownloadLetsTheUserTypeAndIsAllKeptThoughTheFileIsCompactedMeanwhile() {
    LaptopMachine laptop = fixture.start(true);
    OpenStory story = fixture.open(laptop, "budget");
    story.watch((_, _, _) -> {});
    laptop.online();
    Call node = fixture.calls.getFirst();
    node.welcome();
    var bens = new Replica();
    var edits = new ArrayList<Edit>();
    while (edits.size() < 30_000) {
      edits.add(bens.insert(BEN, 0, "b", 0));
    }

    // Enough to start a compaction, which ends before the chunk does.
    for (int key = 0; key < 100; key++) {
      story.insert(0, "a");
    }
    node.say(new Reply.Chunk(1, 0, false, Batch.pack(edits), List.of()));
    assertThat(story.replica().length()).isEqualTo(100);
    fixture.pass(100);
    story.insert(100 + 30_000 - 1, "!");
    String text = story.replica().text();
    fixture.pass(1);
    fixture.cutPower();

    assertThat(fixture.renames).isPositive();
    assertThat(fixture.open(fixture.start(true), "budget").replica().text()).isEqualTo(text);
  }

  @Test
  void aBrokenDownloadIsNoCopyAndGoesOnWhereItStopped() {
    var bens = new Replica();
    byte[] chunk = Batch.pack(List.of(bens.insert(BEN, 0, "The first half", 0)));
    fixture.start(false).open("budget", _ -> {}, _ -> {});
    fixture.pass(0);
    fixture.calls.getFirst().welcome();
    fixture.calls.getFirst().say(new Reply.Chunk(1, 100, false, chunk, List.of()));
    fixture.pass(300);
    fixture.sync(FolderIndex.fileOf("budget"), () -> {});
    fixture.pass(1);
    fixture.cutPower();

    var opened = new ArrayList<OpenStory>();
    fixture.start(false).open("budget", opened::add, _ -> {});
    fixture.pass(0);
    fixture.calls.getFirst().welcome();

    assertThat(opened).isEmpty();
    assertThat(fixture.calls.getFirst().heard)
        .contains(new Request.Open(1, "budget", bens.history().version()));
  }

  @Test
  void aCatchUpGetsOnThoughItsLineBreaksEachSecond() {
    LaptopMachine laptop = fixture.start(true);
    OpenStory story = fixture.open(laptop, "budget");
    story.insert(0, "a");
    var bens = new Replica();
    var chunks = new ArrayList<byte[]>();
    while (chunks.size() < 20) {
      chunks.add(
          Batch.pack(
              Stream.<Edit>generate(() -> bens.insert(BEN, 0, "b", 0)).limit(2_000).toList()));
    }

    for (int call = 0; call < 2; call++) {
      laptop.online();
      Call node = fixture.calls.getLast();
      node.welcome();
      for (byte[] chunk : chunks) {
        node.say(new Reply.Chunk(1, 100, false, chunk, List.of()));
        fixture.pass(50);
      }
      laptop.offline();
    }

    assertThat(story.replica().length()).isGreaterThan(20_000);
  }

  @Test
  void aBacklogThatThereIsNoRoomToMergeIsPlacedEditByEdit() {
    fixture.hasRoomToMerge = false;
    OpenStory story = fixture.open(fixture.start(false), "budget");
    Call node = fixture.calls.getFirst();
    var bens = new Replica();
    List<Edit> page =
        Stream.<Edit>generate(() -> bens.insert(BEN, 0, "b", 0)).limit(2_000).toList();

    node.say(new Reply.Edits(1, Batch.pack(page), List.of()));
    fixture.pass(200);
    node.say(new Reply.Edits(1, Batch.encode(List.of(bens.insert(BEN, 9, "31", 0))), List.of()));

    assertThat(story.replica().text()).isEqualTo(bens.text());
  }

  @Test
  void aLaptopWhoseWorkHasFailedShowsNoMoreTextAndKeepsItsEdits() {
    LaptopMachine laptop = fixture.start(false);
    OpenStory story = fixture.open(laptop, "budget");
    story.insert(0, "Held");

    laptop.onFailure("out of memory");
    laptop.stop(() -> fixture.events.add("stopped"));
    fixture.pass(10);

    assertThatThrownBy(() -> story.insert(0, "x")).hasMessage("out of memory");
    assertThat(story.isClosed()).isTrue();
    assertThat(fixture.events).endsWith("stopped");
    fixture.cutPower();
    assertThat(fixture.open(fixture.start(true), "budget").replica().text()).isEqualTo("Held");
  }

  @Test
  void aFolderIsForOneUser() {
    fixture.open(fixture.start(true), "budget").insert(0, "Ana's");
    fixture.pass(1);
    fixture.cutPower();

    fixture.start(new LaptopSettings("ben", "token", List.of("a1"), false, true));

    assertThat(fixture.events).containsExactly("the laptop's folder is another user's");
  }

  @Test
  void aLaptopWhoseDiskHasFailedTakesNoMoreEdits() {
    LaptopMachine laptop = fixture.start(true);
    OpenStory story = fixture.open(laptop, "budget");

    laptop.onDiskFailure("no space");

    assertThatThrownBy(() -> story.insert(0, "Hello")).hasMessageContaining("no space");
    assertThat(story.replica().text()).isEmpty();
  }
}
