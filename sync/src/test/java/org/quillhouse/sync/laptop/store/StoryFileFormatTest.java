package org.quillhouse.sync.laptop.store;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.GoldenFormat;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

class StoryFileFormatTest {
  @Test
  void noEntryChangesWithoutANewNumber() throws IOException {
    new GoldenFormat("laptop folder", Formats.LAPTOP_FOLDER)
        .check(
            GoldenFormat.linesOf(
                StoryFileEntry.class,
                StoryFileFormatTest::encode,
                bytes -> StoryFileEntry.read(new ByteReader(bytes))));
  }

  private static byte[] encode(StoryFileEntry entry) {
    var out = new ByteWriter();
    StoryFileEntry.write(out, entry);
    return out.toBytes();
  }
}
