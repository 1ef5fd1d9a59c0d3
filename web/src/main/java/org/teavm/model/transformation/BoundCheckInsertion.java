package org.teavm.model.transformation;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.teavm.model.BasicBlock;
import org.teavm.model.Instruction;
import org.teavm.model.MethodReference;
import org.teavm.model.Program;
import org.teavm.model.Variable;
import org.teavm.model.instructions.AssignInstruction;
import org.teavm.model.instructions.BoundCheckInstruction;
import org.teavm.model.instructions.ConstructArrayInstruction;
import org.teavm.model.instructions.GetElementInstruction;
import org.teavm.model.instructions.IntegerConstantInstruction;
import org.teavm.model.instructions.NullCheckInstruction;
import org.teavm.model.instructions.PutElementInstruction;
import org.teavm.model.instructions.UnwrapArrayInstruction;

/**
 * Hides TeaVM's class of this name, by coming before it on the class path. That one leaves out
 * checks on the strength of comparisons that need not hold, and the decoders' safety rests on them.
 * This one leaves out only those of a constant index into an array of constant length.
 */
public final class BoundCheckInsertion {
  public void transformProgram(Program program, MethodReference method) {
    // The values of integers, and the lengths of arrays.
    Map<Variable, @Nullable Integer> known = new HashMap<>();
    for (BasicBlock block : program.getBasicBlocks()) {
      for (Instruction instruction : block) {
        switch (instruction) {
          case IntegerConstantInstruction it -> known.put(it.getReceiver(), it.getConstant());
          case ConstructArrayInstruction it -> known.put(it.getReceiver(), known.get(it.getSize()));
          case AssignInstruction it -> known.put(it.getReceiver(), known.get(it.getAssignee()));
          case NullCheckInstruction it -> known.put(it.getReceiver(), known.get(it.getValue()));
          case UnwrapArrayInstruction it -> known.put(it.getReceiver(), known.get(it.getArray()));
          case GetElementInstruction it ->
              it.setIndex(checked(it, it.getArray(), it.getIndex(), known));
          case PutElementInstruction it ->
              it.setIndex(checked(it, it.getArray(), it.getIndex(), known));
          default -> {}
        }
      }
    }
  }

  private static Variable checked(
      Instruction access, Variable array, Variable index, Map<Variable, @Nullable Integer> known) {
    Integer length = known.get(array);
    Integer at = known.get(index);
    if (length != null && at != null && at >= 0 && at < length) {
      return index;
    }
    BoundCheckInstruction check = new BoundCheckInstruction();
    check.setLower(true);
    check.setArray(array);
    check.setIndex(index);
    check.setReceiver(access.getProgram().createVariable());
    check.setLocation(access.getLocation());
    access.insertPrevious(check);
    return check.getReceiver();
  }
}
