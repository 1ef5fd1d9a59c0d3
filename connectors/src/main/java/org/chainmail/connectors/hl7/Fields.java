package org.chainmail.connectors.hl7;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * One segment, read by position. A model of any one version would refuse what laboratories really
 * send, and the fields that matter here are the same in all. What is absent is empty.
 */
final class Fields {
  /** A field's repeat, or a part of one. */
  record Value(String raw, Marks marks) {
    /** With any separators in it, which senders fail to escape in "10^9/L" or "A&E". */
    String text() {
      return marks.plain(raw);
    }

    List<Value> components() {
      return split(marks.component());
    }

    List<Value> subcomponents() {
      return split(marks.subcomponent());
    }

    Value component(int number) {
      return components().stream().skip(number - 1).findFirst().orElse(new Value("", marks));
    }

    String get(int component) {
      return component(component).text();
    }

    /** A place or a surname can have a second and third part that only explain the first. */
    String name() {
      return subcomponents().size() > 2 ? subcomponents().getFirst().text() : text();
    }

    private List<Value> split(char separator) {
      return Splitter.on(separator).splitToStream(raw).map(it -> new Value(it, marks)).toList();
    }
  }

  private final List<String> fields;
  private final Marks marks;

  Fields(String line, Marks marks) {
    fields = new ArrayList<>(Splitter.on(marks.field()).splitToList(line));
    if (name().equals("MSH")) {
      fields.add(1, String.valueOf(marks.field()));
    }
    this.marks = marks;
  }

  String name() {
    return fields.getFirst();
  }

  boolean reaches(int field) {
    return field < fields.size();
  }

  List<Value> repeats(int field) {
    return new Value(reaches(field) ? fields.get(field) : "", marks).split(marks.repeat());
  }

  Value first(int field) {
    List<Value> all = repeats(field);
    return all.stream().filter(it -> !it.raw.isBlank()).findFirst().orElse(all.getFirst());
  }

  String get(int field) {
    return first(field).get(1);
  }

  /** The text of each repeat. */
  List<String> whole(int field) {
    return Lists.transform(repeats(field), Value::text);
  }

  /** With the spaces that each begins with, which may line up a table. */
  List<String> indented(int field) {
    return Lists.transform(repeats(field), it -> marks.indented(it.raw));
  }

  /** That field and all after it, as one text. */
  String from(int field) {
    String bar = String.valueOf(marks.field());
    String raw = String.join(bar, fields.subList(Math.min(field, fields.size()), fields.size()));
    return marks.plain(CharMatcher.is(marks.field()).trimTrailingFrom(raw));
  }

  /** Another segment, with this one's fields up to that. */
  Fields renamed(String name, int lastField) {
    List<String> kept = new ArrayList<>(fields.subList(0, Math.min(lastField + 1, fields.size())));
    kept.set(0, name);
    return new Fields(String.join(String.valueOf(marks.field()), kept), marks);
  }

  String asItCame() {
    return String.join(String.valueOf(marks.field()), fields);
  }
}
