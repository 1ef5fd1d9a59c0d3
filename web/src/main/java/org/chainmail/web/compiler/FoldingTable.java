package org.chainmail.web.compiler;

import java.text.Normalizer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.chainmail.wire.Folding;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.ElementModifier;
import org.teavm.model.MethodDescriptor;
import org.teavm.model.MethodHolder;
import org.teavm.model.emit.ProgramEmitter;

/**
 * Gives {@code FoldingPatch} what {@link Folding} makes of each character on this JVM. That is a
 * tenth of the size of the Unicode data behind it, and cannot differ from what servers do.
 */
public final class FoldingTable implements ClassHolderTransformer {
  @Override
  public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
    if (type.getName().equals("org.chainmail.web.patch.FoldingPatch")) {
      MethodHolder method = type.getMethod(new MethodDescriptor("table", String.class));
      method.getModifiers().remove(ElementModifier.NATIVE);
      ProgramEmitter.create(method, context.getHierarchy()).constant(table()).returnValue();
    }
  }

  private static String table() {
    return IntStream.rangeClosed(1, Character.MAX_CODE_POINT)
        .filter(c -> Character.isDefined(c) && Character.getType(c) != Character.SURROGATE)
        .mapToObj(Character::toString)
        .filter(c -> Normalizer.isNormalized(c, Normalizer.Form.NFKD) && !Folding.fold(c).equals(c))
        .map(c -> c + Folding.fold(c))
        .collect(Collectors.joining("\0"));
  }
}
