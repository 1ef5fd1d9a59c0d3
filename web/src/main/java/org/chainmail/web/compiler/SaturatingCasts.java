package org.chainmail.web.compiler;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.web.js.Casts;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.Instruction;
import org.teavm.model.MethodHolder;
import org.teavm.model.MethodReference;
import org.teavm.model.instructions.CastNumberInstruction;
import org.teavm.model.instructions.InvocationType;
import org.teavm.model.instructions.InvokeInstruction;
import org.teavm.model.instructions.NumericOperandType;

/** In TeaVM a double that is too large for an integer wraps round. */
public final class SaturatingCasts implements ClassHolderTransformer {
  @Override
  public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
    if (!type.getName().startsWith("org.chainmail.")
        || type.getName().equals(Casts.class.getName())) {
      return;
    }
    List<Instruction> all = new ArrayList<>();
    for (MethodHolder method : type.getMethods()) {
      if (method.hasProgram()) {
        method.getProgram().getBasicBlocks().forEach(block -> block.forEach(all::add));
      }
    }
    for (Instruction instruction : all) {
      if (instruction instanceof CastNumberInstruction cast
          && cast.getSourceType() == NumericOperandType.DOUBLE) {
        switch (cast.getTargetType()) {
          case INT -> replace(cast, "toInt", int.class);
          case LONG -> replace(cast, "toLong", long.class);
          case FLOAT, DOUBLE -> {}
        }
      }
    }
  }

  private static void replace(CastNumberInstruction cast, String method, Class<?> result) {
    InvokeInstruction call = new InvokeInstruction();
    call.setType(InvocationType.SPECIAL);
    call.setMethod(new MethodReference(Casts.class, method, double.class, result));
    call.setArguments(cast.getValue());
    call.setReceiver(cast.getReceiver());
    cast.replace(call);
  }
}
