package org.chainmail.web.compiler;

import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.web.Suite;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.ElementModifier;
import org.teavm.model.MethodDescriptor;
import org.teavm.model.MethodHolder;
import org.teavm.model.emit.ProgramEmitter;
import org.teavm.model.emit.ValueEmitter;

/**
 * Stands in for JUnit, which needs reflection: makes {@link Suite} call each test by its number.
 */
public final class SuiteWriter implements ClassHolderTransformer {
  /** Their plain tests run in browsers, unchanged. Those with parameters have vectors instead. */
  private static final List<String> CLASSES =
      List.of(
          "org.chainmail.web.AgreementWithJvm",
          "org.chainmail.protocol.PublishedVectors",
          "org.chainmail.client.content.PhotosInBrowser",
          "org.chainmail.protocol.ChainRulesTest",
          "org.chainmail.protocol.CheckpointTest",
          "org.chainmail.protocol.MerkleTest",
          "org.chainmail.protocol.TamperingTest",
          "org.chainmail.protocol.evidence.AuditTest",
          "org.chainmail.protocol.evidence.HeadExchangeTest",
          "org.chainmail.client.content.AnnotationsTest",
          "org.chainmail.client.content.ContentTest",
          "org.chainmail.client.text.LegibleTest",
          "org.chainmail.device.ConnectingTest",
          "org.chainmail.device.ReceivingTest",
          "org.chainmail.device.SendingTest",
          "org.chainmail.device.content.RecentMessagesTest",
          "org.chainmail.device.directory.RevocationsTest",
          "org.chainmail.device.heads.ReconcilerTest",
          "org.chainmail.device.link.DialPatienceTest",
          "org.chainmail.device.link.LivenessTest",
          "org.chainmail.device.sending.RunWindowTest");

  public static List<Method> tests() {
    return CLASSES.stream().flatMap(name -> marked(load(name), Test.class)).toList();
  }

  @Override
  public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
    if (!type.getName().equals(Suite.class.getName())) {
      return;
    }
    MethodHolder call = type.getMethod(new MethodDescriptor("call", int.class, void.class));
    call.getModifiers().remove(ElementModifier.NATIVE);
    ProgramEmitter body = ProgramEmitter.create(call, context.getHierarchy());
    List<Method> tests = tests();
    for (int i = 0; i < tests.size(); i++) {
      Method test = tests.get(i);
      body.when(body.var(1, int.class).isEqualTo(body.constant(i))).thenDo(() -> run(test, body));
    }
    body.exit();
  }

  private static void run(Method test, ProgramEmitter body) {
    ValueEmitter instance = body.construct(test.getDeclaringClass());
    Stream.concat(marked(test.getDeclaringClass(), BeforeEach.class), Stream.of(test))
        .forEach(method -> instance.invokeVirtual(method.getName()));
  }

  private static Stream<Method> marked(Class<?> type, Class<? extends Annotation> mark) {
    return Stream.of(type.getDeclaredMethods())
        .filter(method -> method.isAnnotationPresent(mark))
        .sorted(Comparator.comparing(Method::getName));
  }

  private static Class<?> load(String name) {
    try {
      return Class.forName(name, false, SuiteWriter.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }
}
