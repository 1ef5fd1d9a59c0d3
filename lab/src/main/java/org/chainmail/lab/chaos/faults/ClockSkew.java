package org.chainmail.lab.chaos.faults;

import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_long;

import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Date;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Makes a running Java process's wall clock jump, without root. It is an agent that adds an offset
 * wherever the product, its libraries or the JDK read the time of day. The lab's own classes keep
 * the true time, so a record's times stay comparable.
 */
public final class ClockSkew {
  private static final String OFFSET_PROPERTY = "chainmail.lab.skewMillis";
  private static final String READS_MILLIS = "currentTimeMillis";
  private static final String READS_NANOS = "getNanoTimeAdjustment"; // Behind Instant.now().

  private final Agent agent;

  /** Keeps the agent and each process's offset in a folder. */
  public ClockSkew(Path folder) throws IOException {
    agent = new Agent(folder, ClockSkew.class);
  }

  /** The JVM option that puts a process's clock under {@link #set}, true at first. */
  public String jvmOption(String process) throws IOException {
    return agent.jvmOption(process);
  }

  public void set(String process, Duration offset) throws IOException {
    agent.set(process, offset.toMillis());
  }

  public static void premain(String offsetFile, Instrumentation instrumentation)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    Agent.follow(offsetFile, millis -> System.setProperty(OFFSET_PROPERTY, Long.toString(millis)));
    instrumentation.addTransformer(
        new Agent.Rewriter("", List.of(READS_MILLIS, READS_NANOS), ClockSkew::addOffset), true);
    instrumentation.retransformClasses(
        Clock.class, Class.forName("java.time.Clock$SystemClock"), Date.class);
  }

  private static void addOffset(CodeBuilder code, CodeElement element) {
    code.with(element);
    if (element instanceof InvokeInstruction call) {
      String owner = call.owner().asInternalName();
      if (owner.equals("java/lang/System") && call.name().equalsString(READS_MILLIS)) {
        pushOffset(code).ladd();
      } else if (call.name().equalsString(READS_NANOS)) {
        pushOffset(code).ldc(TimeUnit.MILLISECONDS.toNanos(1)).lmul().ladd();
      }
    }
  }

  /** Through a system property, because the JDK's classes cannot see ours. */
  private static CodeBuilder pushOffset(CodeBuilder code) {
    return code.ldc(OFFSET_PROPERTY)
        .invokestatic(CD_Long, "getLong", MethodTypeDesc.of(CD_Long, CD_String))
        .invokevirtual(CD_Long, "longValue", MethodTypeDesc.of(CD_long));
  }
}
