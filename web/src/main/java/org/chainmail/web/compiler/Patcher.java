package org.chainmail.web.compiler;

import java.util.Arrays;
import org.teavm.model.AccessLevel;
import org.teavm.model.AnnotationReader;
import org.teavm.model.ClassHierarchy;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.ClassReader;
import org.teavm.model.ElementModifier;
import org.teavm.model.MethodDescriptor;
import org.teavm.model.MethodHolder;
import org.teavm.model.MethodReader;
import org.teavm.model.ValueType;
import org.teavm.model.emit.ProgramEmitter;
import org.teavm.model.emit.ValueEmitter;

/** Applies each {@link Patch} as TeaVM loads the class that it is for. */
public final class Patcher implements ClassHolderTransformer {
  @Override
  public void transformClass(ClassHolder target, ClassHolderTransformerContext context) {
    String name = target.getName();
    String simpleName = name.substring(name.lastIndexOf('.') + 1).replace("$", "");
    ClassReader patch =
        context
            .getHierarchy()
            .getClassSource()
            .get("org.chainmail.web.patch." + simpleName + "Patch");
    AnnotationReader mark =
        patch == null ? null : patch.getAnnotations().get(Patch.class.getName());
    if (patch == null || mark == null || !mark.getValue("value").getString().equals(name)) {
      return;
    }
    for (MethodReader method : patch.getMethods()) {
      if (method.getLevel() == AccessLevel.PUBLIC && method.hasModifier(ElementModifier.STATIC)) {
        redirect(target, method, context.getHierarchy());
      }
    }
  }

  private static void redirect(ClassHolder target, MethodReader to, ClassHierarchy hierarchy) {
    int receivers = to.getAnnotations().get(Patch.Static.class.getName()) == null ? 1 : 0;
    ValueType[] signature = to.getSignature();
    MethodHolder method =
        new MethodHolder(
            new MethodDescriptor(
                to.getName(), Arrays.copyOfRange(signature, receivers, signature.length)));
    method.setLevel(AccessLevel.PUBLIC);
    if (receivers == 0) {
      method.getModifiers().add(ElementModifier.STATIC);
    }
    MethodHolder replaced = target.getMethod(method.getDescriptor());
    if (replaced != null) {
      target.removeMethod(replaced);
    }
    target.addMethod(method);

    ProgramEmitter body = ProgramEmitter.create(method, hierarchy);
    ValueEmitter[] arguments = new ValueEmitter[to.parameterCount()];
    // Variable 0 is the receiver, and is unused in a static method.
    Arrays.setAll(arguments, i -> body.var(i + 1 - receivers, to.parameterType(i)));
    ValueEmitter result = body.invoke(to.getReference(), arguments);
    if (to.getResultType() == ValueType.VOID) {
      body.exit();
    } else {
      result.returnValue();
    }
  }
}
