package org.chainmail.web.compiler;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.teavm.backend.javascript.JSModuleType;
import org.teavm.tooling.ConsoleTeaVMToolLog;
import org.teavm.tooling.TeaVMProblemRenderer;
import org.teavm.tooling.TeaVMTargetType;
import org.teavm.tooling.TeaVMTool;
import org.teavm.tooling.TeaVMToolException;
import org.teavm.vm.TeaVMOptimizationLevel;

/** Compiles Java to one ES module, with the same settings for the product and for its tests. */
public final class Compiler {
  private Compiler() {}

  /** The arguments are the class whose exports are the module's, and the file to write. */
  public static void main(String[] arguments) throws TeaVMToolException {
    compile(arguments[0], Path.of(arguments[1]));
  }

  public static void compile(String entryClass, Path module, Class<?>... moreTransformers)
      throws TeaVMToolException {
    ConsoleTeaVMToolLog log = new ConsoleTeaVMToolLog(false);
    TeaVMTool tool = new TeaVMTool();
    tool.setClassLoader(Compiler.class.getClassLoader());
    tool.setClassPath(
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(File::new)
            .toList());
    tool.setMainClass(entryClass);
    tool.setTargetType(TeaVMTargetType.JAVASCRIPT);
    tool.setJsModuleType(JSModuleType.ES2015);
    tool.setTargetDirectory(module.toAbsolutePath().resolveSibling("").toFile());
    tool.setTargetFileName(module.getFileName().toString());
    tool.setOptimizationLevel(TeaVMOptimizationLevel.ADVANCED);
    // Null, bounds and cast checks as on a JVM: the decoders' safety rests on them.
    tool.setStrict(true);
    tool.setObfuscated(!Boolean.getBoolean("site.readable"));
    Stream.concat(
            Stream.of(
                Patcher.class,
                ProtobufTrimmer.class,
                HpkeTrimmer.class,
                UnicodeTables.class,
                SaturatingCasts.class,
                CollectionRepairs.class),
            Stream.of(moreTransformers))
        .forEach(transformer -> tool.getTransformers().add(transformer.getName()));
    tool.generate();
    if (!tool.getProblemProvider().getSevereProblems().isEmpty()) {
      TeaVMProblemRenderer.describeProblems(
          tool.getDependencyInfo().getCallGraph(), tool.getProblemProvider(), log);
      throw new TeaVMToolException(
          "code that a browser runs calls what TeaVM lacks; avoid it, or see docs/browser.md");
    }
  }
}
