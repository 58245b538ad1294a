package org.quillhouse.sync;

import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

/// Makes examples of every record of a sealed type by reflection, so that no new message or field
/// can be left out of a golden file. Each field of an example has another value, so a swap shows.
final class Examples {
  /// Enough for every constant of an enum, and every mix of three flags.
  private static final int VARIANTS = 8;

  private final int variant;
  private int flags;
  private int values;

  private Examples(int variant) {
    this.variant = variant;
  }

  static <T> List<T> of(Class<T> sealed) {
    return recordsOf(sealed)
        .sorted(Comparator.comparing(Class::getName))
        .flatMap(record ->
            IntStream.range(0, VARIANTS).mapToObj(i -> sealed.cast(new Examples(i).make(record))))
        .toList();
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(Examples::recordsOf).distinct()
        : Stream.of(type);
  }

  private Object make(Type wanted) {
    if (wanted instanceof ParameterizedType list && list.getRawType() == List.class) {
      return List.of(make(list.getActualTypeArguments()[0]));
    }
    if (wanted instanceof ParameterizedType maybe && maybe.getRawType() == Optional.class) {
      return (boolean) make(boolean.class)
          ? Optional.of(make(maybe.getActualTypeArguments()[0]))
          : Optional.empty();
    }
    Class<?> type = (Class<?>) wanted;
    if (type == boolean.class) {
      return (variant >> flags++ & 1) == 1;
    } else if (type == int.class || type == Integer.class) {
      return ++values;
    } else if (type == long.class || type == Long.class) {
      return (1L << 33) + ++values;
    } else if (type == String.class) {
      return "s" + ++values;
    } else if (type == byte[].class) {
      return new byte[] {(byte) ++values, -1};
    } else if (type == UserRole.class) {
      // A wire token is never welcomed, so that role has no encoding.
      return pick(Stream.of(UserRole.values()).filter(role -> role != UserRole.WIRE).toArray());
    } else if (type.isEnum()) {
      return pick(type.getEnumConstants());
    } else if (type == Author.class) {
      return new Author("zoë", Long.MIN_VALUE + ++values);
    } else if (type == Version.class) {
      return Version.of(Map.of((Author) make(Author.class), ++values));
    } else if (type == Placement.class) {
      var homes =
          List.of(
              new Placement.Home("a", 1), new Placement.Home("b", 1), new Placement.Home("c", 2));
      return new Placement(++values, 2, homes, "d");
    } else if (type.isSealed()) {
      return construct((Class<?>) pick(recordsOf(type).toArray()));
    } else if (type.isRecord()) {
      return construct(type);
    }
    throw new IllegalArgumentException("Examples needs a case for " + type);
  }

  /// By name, so that putting the constants in another order changes the bytes.
  private Object pick(Object[] constants) {
    List<Object> byName =
        Stream.of(constants).sorted(Comparator.comparing(Object::toString)).toList();
    return byName.get(variant % constants.length);
  }

  private Object construct(Class<?> record) {
    List<RecordComponent> fields = List.of(record.getRecordComponents());
    try {
      Constructor<?> canonical =
          record.getDeclaredConstructor(
              fields.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      return canonical.newInstance(
          fields.stream().map(field -> make(field.getGenericType())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Examples needs a case for " + record, e);
    }
  }
}
