package org.chainmail.lab.chaos;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.cluster.Launch;
import org.chainmail.consensus.machine.ShardMachine;

/**
 * Bugs that the checker must catch. Each is made by rewriting a class of the product and putting
 * the copy first on the class path of one test's processes, so the product holds no such switch.
 */
enum Sabotage {
  RECEIPT_BEFORE_COMMIT,
  RETURNING_REPLICA_RULE_OFF,
  DEDUPLICATION_OFF;

  Launch launch(Path folder) throws IOException {
    Path classes = folder.resolve("sabotage");
    switch (this) {
      case RECEIPT_BEFORE_COMMIT -> {
        rewrite(classes, "org.chainmail.consensus.RaftCluster", "start", makeMachinesEager());
        // Its machine runs ahead of its log, and the witness would have the shard closed for that.
        ignoreTheWitness(classes);
      }
      case RETURNING_REPLICA_RULE_OFF -> {
        rewrite(classes, "org.chainmail.consensus.replica.ReturnRule", "allAnswered", answer(true));
        // A leader that had time to lodge its position with the witness would get the shard closed.
        ignoreTheWitness(classes);
      }
      case DEDUPLICATION_OFF -> {
        rewrite(classes, "org.chainmail.protocol.ChainRules", "headerFault", allowRepeatedSeqs());
        rewrite(classes, "org.chainmail.relay.shard.Sequencer", "route", forgetLastSeq());
        // A replayed push or a read could show the sender its run before its retry is answered.
        rewrite(classes, "org.chainmail.relay.shard.Trails", "between", returnEmpty());
        rewrite(
            classes,
            "org.chainmail.relay.shard.Leadership",
            "read",
            passFirst(ReadGate.fileIn(folder)));
        // After a break a device would read what it has missed before it signs again.
        rewrite(classes, "org.chainmail.device.sending.ConditionCheck", "maySign", answer(true));
      }
    }
    return Rig.LIGHT.withClassPathPrefix(classes);
  }

  private static void ignoreTheWitness(Path classes) throws IOException {
    rewrite(classes, "org.chainmail.consensus.replica.Readmission", "isBehind", answer(false));
    rewrite(classes, "org.chainmail.consensus.replica.Clearance", "refutes", answer(false));
    rewrite(classes, "org.chainmail.consensus.replica.Lodging", "usesKeepers", answer(false));
  }

  private static CodeTransform allowRepeatedSeqs() {
    return (code, element) -> {
      if (element instanceof FieldInstruction field && field.name().equalsString("REPEATED_SEQ")) {
        code.aconst_null();
      } else {
        code.with(element);
      }
    };
  }

  /** All but the first, since a founding that landed twice would spoil the set-up. */
  private static CodeTransform forgetLastSeq() {
    return (code, element) -> {
      code.with(element);
      if (element instanceof InvokeInstruction call && call.name().equalsString("lastSeq")) {
        MethodTypeDesc ofTwoLongs = MethodTypeDesc.ofDescriptor("(JJ)J");
        code.lconst_1().invokestatic(ClassDesc.of(Math.class.getName()), "min", ofTwoLongs);
      }
    };
  }

  private static CodeTransform answer(boolean always) {
    CodeTransform dropBody = (_, _) -> {};
    return dropBody.andThen(
        CodeTransform.endHandler(code -> code.loadConstant(always ? 1 : 0).ireturn()));
  }

  private static CodeTransform returnEmpty() {
    ClassDesc optional = ClassDesc.of(Optional.class.getName());
    CodeTransform dropBody = (_, _) -> {};
    return dropBody.andThen(
        CodeTransform.endHandler(
            code -> code.invokestatic(optional, "empty", MethodTypeDesc.of(optional)).areturn()));
  }

  private static CodeTransform passFirst(Path gate) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        code.loadConstant(gate.toString())
            .invokestatic(
                ClassDesc.of(ReadGate.class.getName()),
                "pass",
                MethodTypeDesc.ofDescriptor("(Ljava/lang/String;)V"));
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        code.with(element);
      }
    };
  }

  /** Begins the method with {@code machines = EagerMachine.wrap(machines)}. */
  private static CodeTransform makeMachinesEager() {
    ClassDesc factory = ClassDesc.of(ShardMachine.Factory.class.getName());
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        code.aload(1)
            .invokestatic(
                ClassDesc.of(EagerMachine.class.getName()),
                "wrap",
                MethodTypeDesc.of(factory, factory))
            .astore(1);
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        code.with(element);
      }
    };
  }

  private static void rewrite(Path classes, String type, String method, CodeTransform change)
      throws IOException {
    String resource = type.replace('.', '/') + ".class";
    Predicate<MethodModel> named = model -> model.methodName().equalsString(method);
    try (InputStream original = ClassLoader.getSystemResourceAsStream(resource)) {
      var model = ClassFile.of().parse(Objects.requireNonNull(original, type).readAllBytes());
      if (model.methods().stream().noneMatch(named)) {
        throw new IllegalStateException(type + " no longer has a method named " + method);
      }
      Path copy = classes.resolve(resource);
      Files.createDirectories(copy.getParent());
      Files.write(
          copy,
          ClassFile.of()
              .transformClass(model, ClassTransform.transformingMethodBodies(named, change)));
    }
  }
}
