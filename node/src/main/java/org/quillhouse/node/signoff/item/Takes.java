package org.quillhouse.node.signoff.item;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.orders.Rebuilds;

/// A *take* is an item whose first release was an excerpt. **The ledger gives it the story's next
/// number as it takes that release**, and the rest of the item keeps the number.
///
/// All of that is in a sign-off's fields, so no entry or record has another form.
public final class Takes {
  /// In a first release that is only filed, the least that the number may be.
  public static final String NUMBER = "take";

  /// Is there if the headline is the take's own, and not the story's.
  public static final String OWN_HEADLINE = "own-headline";

  /// In a first release that is only filed, the number that the story's latest take must have.
  public static final String AFTER = "after-take";

  private Takes() {}

  /// The fields of the latest words in the item of this sign-off, if that is a take.
  ///
  /// @param draft the story that carries it on. It inherits no headline from an archived one, which
  ///   may have the very name for which that was archived.
  public static Optional<Map<String, String>> fieldsInItemOf(
      SignOffs signOffs, String id, String draft) {
    return signOffs.idsInItemOf(id).reversed().stream()
        .flatMap(it -> signOffs.find(it).stream())
        .filter(it -> it.kind().hasWords())
        .findFirst()
        .filter(it -> it.fields().containsKey(NUMBER))
        .map(it ->
            it.source().equals(draft) ? it.fields() : Maps.filterKeys(it.fields(), NUMBER::equals));
  }

  static Optional<HttpProblem> objectionTo(
      SignOffs signOffs, SignOffRecord filed, Rebuilds.Loss loss) {
    String after = filed.fields().get(AFTER);
    long last = after == null ? 0 : lastIn(signOffs, loss);
    return after == null || Long.parseLong(after) == last
        ? Optional.empty()
        : Optional.of(
            new HttpProblem(
                422, "The story's latest take is now number " + last + ". Look at that first."));
  }

  /// Any other sign-off is returned as it is.
  static SignOffRecord numbered(SignOffs signOffs, SignOffRecord filed, Rebuilds.Loss loss) {
    String least = filed.fields().get(NUMBER);
    if (least == null || filed.follows() != null) {
      return filed;
    }
    var fields = new TreeMap<>(filed.fields());
    fields.remove(AFTER);
    fields.put(NUMBER, Long.toString(Math.max(Long.parseLong(least), lastIn(signOffs, loss) + 1)));
    return filed.withFields(fields);
  }

  /// Or 0. Only after a loss can a returned disk have added an older take to the ledger's end.
  private static long lastIn(SignOffs signOffs, Rebuilds.Loss loss) {
    return List.copyOf(signOffs.histories()).reversed().stream()
        .flatMap(item -> item.all().stream().limit(1))
        .map(first -> first.signOff().fields().getOrDefault(NUMBER, ""))
        .filter(number -> !number.isEmpty())
        .limit(loss.equals(Rebuilds.Loss.NEVER) ? 1 : Long.MAX_VALUE)
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }
}
