package org.chainmail.web.compiler;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.chainmail.frames.Folding;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.ElementModifier;
import org.teavm.model.MethodDescriptor;
import org.teavm.model.MethodHolder;
import org.teavm.model.emit.ProgramEmitter;

/**
 * Gives patches what this JVM knows of each character. That is a tenth of the size of the Unicode
 * data behind it, and cannot differ from what other devices do.
 */
public final class UnicodeTables implements ClassHolderTransformer {
  @Override
  public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
    switch (type.getName()) {
      case "org.chainmail.web.patch.FoldingPatch" -> fill(type, foldings(), context);
      case "org.chainmail.web.patch.CharacterPatch$Directions" ->
          fill(type, runs(Character::getDirectionality), context);
      case "org.chainmail.web.patch.CharacterPatch$Types" ->
          fill(type, runs(Character::getType), context);
      default -> {}
    }
  }

  private static void fill(ClassHolder type, String table, ClassHolderTransformerContext context) {
    MethodHolder method = type.getMethod(new MethodDescriptor("table", String.class));
    method.getModifiers().remove(ElementModifier.NATIVE);
    ProgramEmitter.create(method, context.getHierarchy()).constant(table).returnValue();
  }

  /** For each run of one value, a letter for that, and how far it starts after the run before. */
  private static String runs(IntUnaryOperator property) {
    List<String> runs = new ArrayList<>();
    int start = 0;
    for (int c = 0; c <= Character.MAX_CODE_POINT; c++) {
      if (c == 0 || property.applyAsInt(c) != property.applyAsInt(start)) {
        runs.add(Character.toString('A' + property.applyAsInt(c)) + (c - start));
        start = c;
      }
    }
    return String.join(",", runs);
  }

  /** Each character that {@link Folding} changes, followed by what it becomes. */
  private static String foldings() {
    return IntStream.rangeClosed(1, Character.MAX_CODE_POINT)
        .filter(c -> Character.isDefined(c) && Character.getType(c) != Character.SURROGATE)
        .mapToObj(Character::toString)
        .filter(c -> Normalizer.isNormalized(c, Normalizer.Form.NFKD) && !Folding.fold(c).equals(c))
        .map(c -> c + Folding.fold(c))
        .collect(Collectors.joining("\0"));
  }
}
