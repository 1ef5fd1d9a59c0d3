package org.chainmail.page;

import com.grack.nanojson.JsonObject;
import com.grack.nanojson.JsonWriter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes what the page is sent. A record becomes an object without its nulls, and a component named
 * {@code inline} gives its own components to the record that holds it. It reads fields, which is
 * all the reflection that a browser has.
 */
public final class Json {
  private static final Map<Class<?>, List<Field>> COMPONENTS = new ConcurrentHashMap<>();

  private Json() {}

  public static byte[] write(Object value) {
    return JsonWriter.string(tree(value)).getBytes(StandardCharsets.UTF_8);
  }

  private static Object tree(Object value) {
    return switch (value) {
      case Record record -> addTo(new JsonObject(), record);
      case List<?> list -> list.stream().map(Json::tree).toList();
      default -> value;
    };
  }

  private static JsonObject addTo(JsonObject object, Record record) {
    for (Field component : COMPONENTS.computeIfAbsent(record.getClass(), Json::componentsOf)) {
      Object value = read(component, record);
      if (value instanceof Record inner && component.getName().equals("inline")) {
        addTo(object, inner);
      } else if (value != null) {
        object.put(component.getName(), tree(value));
      }
    }
    return object;
  }

  private static List<Field> componentsOf(Class<?> type) {
    List<Field> components =
        Stream.of(type.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .toList();
    if (components.isEmpty()) {
      throw new IllegalStateException("the browser's build must list " + type + " in ShownFields");
    }
    components.forEach(field -> field.setAccessible(true));
    return components;
  }

  private static @Nullable Object read(Field component, Record record) {
    try {
      return component.get(record);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
