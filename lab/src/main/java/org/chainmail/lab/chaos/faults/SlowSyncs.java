package org.chainmail.lab.chaos.faults;

import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.Instrumentation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Makes every sync that the product asks for take longer, as on network storage. The syncs of
 * RocksDB's own background threads keep their speed.
 */
public final class SlowSyncs {
  private static final String SETTING = "nanos";

  /** Those of {@code FileChannel} and of {@code RocksDB}. */
  private static final List<String> SYNCS = List.of("force", "syncWal");

  private static volatile Duration delay = Duration.ZERO;

  private final Agent agent;

  /** Keeps its agent in a folder. */
  public SlowSyncs(Path folder) throws IOException {
    agent = new Agent(folder, SlowSyncs.class);
  }

  /** The JVM option that puts a process under {@link #set}. Its syncs are quick at first. */
  public String jvmOption() throws IOException {
    return agent.jvmOption(SETTING);
  }

  public void set(Duration extra) throws IOException {
    agent.set(SETTING, extra.toNanos());
  }

  public static void premain(String file, Instrumentation instrumentation) throws IOException {
    Agent.follow(file, nanos -> delay = Duration.ofNanos(nanos));
    instrumentation.addTransformer(new Agent.Rewriter("org/chainmail/", SYNCS, SlowSyncs::addWait));
  }

  /** Rewritten code calls this after each sync. */
  public static void await() {
    Uninterruptibles.sleepUninterruptibly(delay);
  }

  private static void addWait(CodeBuilder code, CodeElement element) {
    code.with(element);
    if (element instanceof InvokeInstruction call
        && SYNCS.contains(call.name().stringValue())
        && !call.owner().asInternalName().startsWith("org/chainmail/")) {
      code.invokestatic(ClassDesc.of(SlowSyncs.class.getName()), "await", MTD_void);
    }
  }
}
