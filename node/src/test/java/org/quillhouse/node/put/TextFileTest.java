package org.quillhouse.node.put;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class TextFileTest {
  private static final String CLEAN = "Twelve died.\n\n\tThe road 😀 is shut.\n";

  @Test
  void aByteOrderMarkAndTheKindOfLineEndChangeNothing() {
    for (String mark : List.of("", "\uFEFF")) {
      for (String lineEnd : List.of("\n", "\r\n", "\r")) {
        assertThat(read(mark + CLEAN.replace("\n", lineEnd))).isEqualTo(CLEAN);
      }
    }
  }

  @Test
  void norDoTheyCountAgainstTheLimit() {
    assertThat(read("\uFEFF" + "a\r\n".repeat(2_000_000))).hasSize(4_000_000);
    assertThat(read("\uFEFF" + "😀".repeat(4_000_000))).hasSize(8_000_000);
    expectRefusal("a".repeat(4_000_001).getBytes(UTF_8), "too long");
  }

  @Test
  void anotherEncodingIsRefusedWithItsLine() {
    expectRefusal("Fined\n£5.\n".getBytes(ISO_8859_1), "not UTF-8: line 2 has the byte 0xA3");
    expectRefusal("Café".getBytes(ISO_8859_1), "not UTF-8: line 1 has the byte 0xE9");
    expectRefusal("Fined".getBytes(UTF_16), "not UTF-8: line 1 has the byte 0xFE");
  }

  @Test
  void soIsValidUtf8ThatIsNoText() {
    expectRefusal("Fined".getBytes(UTF_16LE), "not plain text: line 1 has the byte 0x00");
    expectRefusal("Штраф".getBytes(UTF_16BE), "not plain text: line 1 has the byte 0x04");
    expectRefusal("a\nb\n\0\0".getBytes(UTF_8), "not plain text: line 3 has the byte 0x00");
  }

  private static String read(String file) {
    return TextFile.read(file.getBytes(UTF_8));
  }

  private static void expectRefusal(byte[] file, String cause) {
    assertThatThrownBy(() -> TextFile.read(file)).hasMessageContaining(cause);
  }
}
