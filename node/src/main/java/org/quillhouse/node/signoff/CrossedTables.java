package org.quillhouse.node.signoff;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.text.TableCrossings;
import org.quillhouse.text.TableCrossings.Blind;
import org.quillhouse.text.TableCrossings.Carried;
import org.quillhouse.text.TableCrossings.Check;
import org.quillhouse.text.TableCrossings.Note;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// Keeps a table off the wire while [TableCrossings] finds that it may have merged wrongly. Steps
/// are spelled as the browser's `review-codec.ts` spells them in a check.
public final class CrossedTables {
  /// So many fit one annotation.
  private static final int RANGES_A_NOTE = 100;

  /// @param check what an editor's check must name: lists of a user, a nonce, and ranges of steps
  private record Refused(int from, int to, List<List<Object>> check) {}

  private CrossedTables() {}

  /// Throws a 409, and never a 422, which the ledger would keep as the request's verdict.
  static void refuseAnyIn(TextSnapshot story, int from, int to) {
    List<Refused> tables =
        TableCrossings.in(story, from, to, () -> notesIn(story)).stream()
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

  /// The tables of a whole story that would be refused.
  public static List<TableCrossings.Unsettled> in(TextSnapshot story) {
    return TableCrossings.in(story, 0, Integer.MAX_VALUE, () -> notesIn(story));
  }

  /// The annotations by which a successor says that these steps wrote such tables.
  public static List<String> carrying(List<IdRange> steps) {
    return steps.stream()
        .gather(Gatherers.windowFixed(RANGES_A_NOTE))
        .map(it -> Json.MAPPER.writeValueAsString(Map.of("crossed", spelled(it))))
        .toList();
  }

  /// Nodes take a privileged annotation only from an editor. A long check comes in several parts.
  private static List<Note> notesIn(TextSnapshot story) {
    record Press(Author by, long atMillis) {}
    Map<Press, List<IdRange>> checks = new LinkedHashMap<>();
    List<Note> notes = new ArrayList<>();
    for (Edit.Annotation it : story.annotations()) {
      try {
        if (it.privileged()) {
          JsonNode body = Json.MAPPER.readTree(it.body());
          List<IdRange> steps = stepsIn(body.path("check"));
          var press = new Press(it.author(), body.path("at").asLong(it.number()));
          checks.computeIfAbsent(press, _ -> new ArrayList<>()).addAll(steps);
        } else if (it.author().user().equals(AccessPolicy.ARCHIVE_USER)) {
          notes.add(new Carried(stepsIn(Json.MAPPER.readTree(it.body()).path("crossed"))));
        } else if (it.body().startsWith("{\"unseen\":")) {
          notes.add(claimIn(it));
        } else if (it.body().startsWith("{\"kept\":")) {
          // It is in the transaction that gives the wording, which nobody has read in its table.
          notes.add(new Blind(new IdRange(it.author(), it.number(), it.end()), List.of()));
        }
      } catch (JacksonException | IllegalArgumentException _) {
        // An annotation may hold anything.
      }
    }
    checks.forEach((press, steps) -> notes.add(new Check(press.by, steps)));
    return notes;
  }

  private static Blind claimIn(Edit.Annotation claim) {
    JsonNode body = Json.MAPPER.readTree(claim.body());
    int end = claim.end() + body.path("steps").intValue();
    return new Blind(
        new IdRange(claim.author(), claim.end(), end),
        body.has("more") ? List.of() : stepsIn(body.path("unseen")));
  }

  private static List<IdRange> stepsIn(JsonNode lists) {
    List<IdRange> steps = new ArrayList<>();
    for (JsonNode list : lists) {
      long nonce = HexFormat.fromHexDigitsToLong(list.required(1).stringValue(""));
      var author = new Author(list.required(0).stringValue(""), nonce);
      for (int at = 2; at < list.size(); at += 2) {
        steps.add(new IdRange(author, list.get(at).intValue(), list.required(at + 1).intValue()));
      }
    }
    return steps;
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
