package org.quillhouse.node.put;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Comparator;
import java.util.List;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.edit.Unicode;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.type.LogicalType;

/// The JSON of a PATCH.
///
/// @param changes in any order, with every position in the text of `version`
record PatchBody(String version, List<Splice> changes) {
  /// A position that a script has worked out wrongly, such as 2.5 or null, must not be rounded. Nor
  /// must `false` become a word.
  static final JsonMapper MAPPER =
      Json.MAPPER
          .rebuild()
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail))
          .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build();

  /// The changes from the end backwards. Insertions at one position stay in the order given, before
  /// a replacement that begins there.
  ///
  /// @throws HttpProblem if no text could take them
  List<Splice> splices() {
    List<Splice> inOrder =
        changes.stream()
            .sorted(Comparator.comparingInt(Splice::at).thenComparingInt(Splice::deleted))
            .toList();
    long end = 0;
    long inserted = 0;
    for (Splice change : inOrder) {
      if (change.at() < 0 || change.deleted() < 0) {
        throw HttpProblem.badRequest("A change has a negative position or count.");
      } else if (change.at() < end) {
        throw HttpProblem.badRequest("Two changes overlap at position " + change.at() + ".");
      } else if (!Unicode.isWellFormed(change.inserted())) {
        throw HttpProblem.badRequest("A change inserts a lone surrogate.");
      }
      end = change.end();
      inserted += change.insertedLength();
    }
    if (inserted > Protocol.MAX_TRANSACTION_CHARACTERS) {
      throw new HttpProblem(413, "One PATCH inserts at most 4,000,000 characters.");
    }
    return inOrder.reversed();
  }
}
