package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.HexFile;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.laptop.store.FolderIndex;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.edit.Edit;

/// R8. Releases up to 0.3.0 typed a clone's disputed words again under a random author, which
/// nothing can recognise. So the story may have the words of an unsaved edit that they stored.
class InheritedEditsTest {
  private final LaptopFixture fixture = new LaptopFixture(1);
  private LaptopMachine laptop;
  private OpenStory story;

  @BeforeEach
  void restoreABackupThatAnEarlierReleaseWrote() throws IOException {
    var file = new ByteArrayOutputStream();
    HexFile.read("remade-story-file.hex").forEach(file::writeBytes);
    fixture.write(FolderIndex.fileOf("verdict"), 0, file.toByteArray());
    laptop = fixture.start(/* offline= */ true);
    story = fixture.open(laptop, "verdict");
  }

  /// A thousand keys have the file compacted.
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1_000})
  void aDisputedEditThatAnEarlierReleaseStoredIsKeptAndNeverMadeAgain(int laterKeys) {
    typeAndRestart(laterKeys);
    assertThat(fixture.renames > 0).isEqualTo(laterKeys == 1_000);
    Call call = connect();

    dispute(call, call.offered.getFirst());

    assertThat(call.offered).as("sent again").isEmpty();
    assertThat(fixture.events).contains("refused: " + LocalStory.REMADE_ELSEWHERE);
    assertThat(story.replica().text()).isEqualTo("x".repeat(laterKeys) + "Verdict: not guilty.");
    assertThat(story.unsaved()).isEqualTo(1 + laterKeys);
  }

  @Test
  void aDisputedEditThatThisReleaseAddedToAnEarlierOnesFileIsMadeAgain() {
    typeAndRestart(1);
    Call call = connect();
    call.acknowledge();
    Edit key = call.offered.getLast();

    dispute(call, key);

    assertThat(call.offered).isNotEmpty().noneMatch(it -> it.author().equals(key.author()));
    assertThat(story.replica().text()).isEqualTo("xVerdict: not guilty.");
  }

  private void typeAndRestart(int keys) {
    for (int i = 0; i < keys; i++) {
      story.insert(0, "x");
      fixture.pass(10);
    }
    laptop.stop(() -> {});
    fixture.pass(1_000);
    laptop = fixture.start(/* offline= */ true);
    story = fixture.open(laptop, "verdict");
  }

  private Call connect() {
    laptop.online();
    Call call = fixture.calls.getLast();
    call.welcome();
    fixture.pass(10);
    return call;
  }

  private void dispute(Call call, Edit edit) {
    call.offered.clear();
    call.say(new Reply.Forked(1, edit.author().nonce(), edit.number()));
    fixture.pass(100);
  }
}
