package org.quillhouse.node.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.StringJoiner;

/// Says that a deliverer may post a revision to some customers. It is one line, which names either
/// them or all the others.
///
/// @param isForAllBut whether `names` are those that it leaves out
record SavedClaim(String id, long deliverer, long memory, boolean isForAllBut, List<String> names) {
  private static final String ONLY = "only";

  static SavedClaim parse(String line) {
    List<String> words = List.of(line.split(" ", -1));
    return new SavedClaim(
        words.get(0),
        Long.parseLong(words.get(1)),
        Long.parseLong(words.get(2)),
        !words.get(3).equals(ONLY),
        words.stream().skip(4).map(it -> URLDecoder.decode(it, UTF_8)).toList());
  }

  String encode() {
    var line = new StringJoiner(" ").add(id + " " + deliverer + " " + memory);
    line.add(isForAllBut ? "but" : ONLY);
    names.forEach(it -> line.add(URLEncoder.encode(it, UTF_8)));
    return line.toString();
  }

  boolean isFor(String customer) {
    return names.contains(customer) != isForAllBut;
  }
}
