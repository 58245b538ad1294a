package org.quillhouse.node.signoff;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.TableCrossings;
import org.quillhouse.text.TableCrossings.Check;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// Keeps a table off the wire while [TableCrossings] finds that it may have merged wrongly. Steps
/// are spelled as the browser's `review-codec.ts` spells them in a check.
final class CrossedTables {
  /// @param check what an editor's check must name: lists of a user, a nonce, and ranges of steps
  private record Refused(int from, int to, List<List<Object>> check) {}

  private CrossedTables() {}

  /// Throws a 409, and never a 422, which the ledger would keep as the request's verdict.
  static void refuseAnyIn(TextSnapshot story, int from, int to) {
    List<Refused> tables =
        TableCrossings.in(story, from, to, () -> checksIn(story)).stream()
            .map(it -> new Refused(it.from(), it.to(), spelled(it.steps())))
            .toList();
    if (!tables.isEmpty()) {
      throw new HttpProblem(
          409,
          "People changed a table unaware of each other, so its figures may be in the wrong cells."
              + " An editor must check it in the sign-off dialog first.",
          Map.of("tables", tables));
    }
  }

  /// Nodes take a privileged annotation only from an editor.
  private static List<Check> checksIn(TextSnapshot story) {
    return story.annotations().stream()
        .filter(Edit.Annotation::privileged)
        .flatMap(it -> checkIn(it).stream())
        .toList();
  }

  private static Optional<Check> checkIn(Edit.Annotation annotation) {
    try {
      List<IdRange> steps = new ArrayList<>();
      for (JsonNode list : Json.MAPPER.readTree(annotation.body()).path("check")) {
        long nonce = HexFormat.fromHexDigitsToLong(list.required(1).stringValue(""));
        var author = new Author(list.required(0).stringValue(""), nonce);
        for (int at = 2; at < list.size(); at += 2) {
          steps.add(new IdRange(author, list.get(at).intValue(), list.required(at + 1).intValue()));
        }
      }
      return Optional.of(new Check(annotation.author(), steps));
    } catch (JacksonException | IllegalArgumentException _) {
      // An annotation may hold anything.
      return Optional.empty();
    }
  }

  private static List<List<Object>> spelled(List<IdRange> steps) {
    Map<Author, List<Object>> lists = new LinkedHashMap<>();
    for (IdRange range : steps) {
      lists
          .computeIfAbsent(
              range.author(),
              it -> new ArrayList<>(List.of(it.user(), HexFormat.of().toHexDigits(it.nonce()))))
          .addAll(List.of(range.from(), range.to()));
    }
    return List.copyOf(lists.values());
  }
}
