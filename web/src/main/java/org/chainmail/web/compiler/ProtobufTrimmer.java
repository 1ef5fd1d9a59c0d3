package org.chainmail.web.compiler;

import java.util.List;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.MethodDescriptor;
import org.teavm.model.MethodHolder;
import org.teavm.model.ValueType;
import org.teavm.model.emit.ProgramEmitter;

/**
 * Lets the browser run the same generated codec as the servers. Parsing and writing need neither
 * {@code sun.misc.Unsafe} nor descriptors, so this cuts the paths that lead to them.
 */
public final class ProtobufTrimmer implements ClassHolderTransformer {
  @Override
  public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
    if (type.getName().equals("com.google.protobuf.UnsafeUtil")) {
      List.copyOf(type.getFields()).stream()
          .filter(field -> field.getType() instanceof ValueType.Object)
          .forEach(type::removeField);
      type.getMethods().forEach(method -> reportNoUnsafe(method, context));
    } else if (type.getMethods().stream().anyMatch(ProtobufTrimmer::marksSchema)) {
      // It builds the descriptors. A map field holds one, and never looks at it.
      type.removeMethod(type.getMethod(new MethodDescriptor("<clinit>", void.class)));
    } else if ("com.google.protobuf.GeneratedMessageV3".equals(type.getParent())) {
      // It starts from the descriptor's. The inherited one is patched.
      List.copyOf(type.getMethods()).stream()
          .filter(method -> method.getName().equals("hashCode"))
          .forEach(type::removeMethod);
    }
  }

  /** The runtime asks before it uses Unsafe, and has a plain way for when the answer is no. */
  private static void reportNoUnsafe(MethodHolder method, ClassHolderTransformerContext context) {
    ProgramEmitter body = ProgramEmitter.create(method, context.getHierarchy());
    if (method.getName().startsWith("hasUnsafe")) {
      body.constant(0).returnValue();
    } else if (method.getName().equals("<clinit>")) {
      body.exit();
    } else {
      body.construct(UnsupportedOperationException.class).raise();
    }
  }

  private static boolean marksSchema(MethodHolder method) {
    return method.getName().equals("registerAllExtensions");
  }
}
