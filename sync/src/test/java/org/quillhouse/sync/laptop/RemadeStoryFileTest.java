package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.HexFile;
import org.quillhouse.sync.laptop.store.FolderIndex;

class RemadeStoryFileTest {
  @Test
  void aStoryInWhichAnOlderReleaseMadeWordsAgainOpensAsItWasLeft() throws IOException {
    var file = new ByteArrayOutputStream();
    HexFile.read("remade-story-file.hex").forEach(file::writeBytes);
    var fixture = new LaptopFixture(1);
    fixture.write(FolderIndex.fileOf("verdict"), 0, file.toByteArray());

    OpenStory story = fixture.open(fixture.start(/* offline= */ true), "verdict");

    assertThat(story.replica().text()).isEqualTo("Verdict: not guilty.");
    assertThat(story.lastEdit()).isEqualTo(2);
    assertThat(story.unsaved()).isOne();
  }
}
