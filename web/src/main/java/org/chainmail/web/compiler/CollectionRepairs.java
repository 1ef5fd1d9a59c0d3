package org.chainmail.web.compiler;

import java.util.ArrayList;
import java.util.List;
import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.Instruction;
import org.teavm.model.MethodDescriptor;
import org.teavm.model.MethodHolder;
import org.teavm.model.MethodReference;
import org.teavm.model.emit.ProgramEmitter;
import org.teavm.model.instructions.ExitInstruction;
import org.teavm.model.instructions.InvocationType;
import org.teavm.model.instructions.InvokeInstruction;

/** Mends what {@code CollectionStories} found wrong inside TeaVM's collections and streams. */
public final class CollectionRepairs implements ClassHolderTransformer {
  @Override
  public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
    switch (type.getName()) {
      case "java.util.TreeMap$EntryIterator" -> stopAtTheViewsEnd(type);
      case "java.util.ArrayDeque$1" -> stepBackWithTheElements(type);
      case "java.util.stream.impl.StreamOverSpliterator",
          "java.util.stream.impl.StreamOverSpliteratorSupplier",
          "java.util.stream.impl.LimitingStreamImpl" ->
          guessNoSize(type, context);
      default -> {}
    }
  }

  /** It would run on past the end, so that clearing the head of a map cleared all of it. */
  private static void stopAtTheViewsEnd(ClassHolder iterator) {
    for (Instruction instruction : removalIn(iterator)) {
      if (instruction instanceof ExitInstruction) {
        InvokeInstruction check = new InvokeInstruction();
        check.setType(InvocationType.SPECIAL);
        check.setInstance(instruction.getProgram().variableAt(0));
        check.setMethod(
            new MethodReference(
                iterator.getName(), new MethodDescriptor("checkFinished", void.class)));
        instruction.insertPrevious(check);
      }
    }
  }

  /** When later elements close the gap, it would step forward and skip two. */
  private static void stepBackWithTheElements(ClassHolder iterator) {
    for (Instruction instruction : removalIn(iterator)) {
      if (instruction instanceof InvokeInstruction call
          && call.getMethod().getName().equals("modInc")) {
        MethodReference forward = call.getMethod();
        call.setMethod(
            new MethodReference(forward.getClassName(), "modDec", forward.getSignature()));
      }
    }
  }

  /** A stream would fill an array of the size that it guessed, which a filtered map outgrows. */
  private static void guessNoSize(ClassHolder stream, ClassHolderTransformerContext context) {
    MethodHolder guess = stream.getMethod(new MethodDescriptor("estimateSize", int.class));
    ProgramEmitter.create(guess, context.getHierarchy()).constant(-1).returnValue();
  }

  private static List<Instruction> removalIn(ClassHolder iterator) {
    List<Instruction> all = new ArrayList<>();
    MethodDescriptor remove = new MethodDescriptor("remove", void.class);
    for (BasicBlock block : iterator.getMethod(remove).getProgram().getBasicBlocks()) {
      block.forEach(all::add);
    }
    return all;
  }
}
