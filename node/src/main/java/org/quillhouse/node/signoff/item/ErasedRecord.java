package org.quillhouse.node.signoff.item;

import java.util.Set;
import java.util.SortedMap;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Embargoes;
import tools.jackson.databind.node.ObjectNode;

/// What a purge leaves of a stored sign-off: no reason, and only the fields that say who gets its
/// item and when. Without those, a customer that had the item could miss its kill.
public final class ErasedRecord {
  private static final Set<String> KEPT_FIELDS =
      Set.of(
          DeskFields.DESK,
          DeskFields.LANGUAGE,
          Embargoes.FIELD,
          Takes.NUMBER,
          SignOffRecord.PROVIDER,
          SignOffRecord.BROADER_SUBJECTS);

  private ErasedRecord() {}

  /// @param json a [SignOffRecord] or an [EarlierRecord], which keeps its form
  public static String of(String json) {
    SortedMap<String, String> fields = SignOffRecord.decode(json).fields();
    ObjectNode record =
        EarlierRecord.isSpelledBy(json)
            ? EarlierRecord.withFixedNames(json)
            : Json.MAPPER.readValue(json, ObjectNode.class);
    ObjectNode kept = record.put("reason", "").putObject("fields");
    fields.forEach((name, value) -> {
      if (KEPT_FIELDS.contains(name)) {
        kept.put(name, value);
      }
    });
    DeskFields.subjectsIn(fields).forEach(code -> kept.put(DeskFields.SUBJECT + code, code));
    return Json.MAPPER.writeValueAsString(record);
  }
}
