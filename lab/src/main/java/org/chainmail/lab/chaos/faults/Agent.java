package org.chainmail.lab.chaos.faults;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.instrument.ClassFileTransformer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.ProtectionDomain;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** A Java agent that rewrites some calls in other processes, and is steered by a file's number. */
final class Agent {
  private static final Duration POLL = Duration.ofMillis(100);

  private final Path folder;

  /** Keeps the agent and its settings in a folder. {@code premain} is given a setting's file. */
  Agent(Path folder, Class<?> premain) throws IOException {
    this.folder = Files.createDirectories(folder).toAbsolutePath();
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", premain.getName());
    manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
    // The class itself comes from the process's class path.
    new JarOutputStream(Files.newOutputStream(jar()), manifest).close();
  }

  /** The JVM option that makes a process follow a setting, which is 0 at first. */
  String jvmOption(String setting) throws IOException {
    set(setting, 0);
    return "-javaagent:" + jar() + "=" + folder.resolve(setting);
  }

  void set(String setting, long value) throws IOException {
    Path next = Files.writeString(folder.resolve("next"), Long.toString(value));
    Files.move(next, folder.resolve(setting), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path jar() {
    return folder.resolve("agent.jar");
  }

  /** In the other process: passes the setting on now, and again for as long as it exists. */
  static void follow(String file, LongConsumer setting) throws IOException {
    setting.accept(read(file));
    Thread.ofPlatform()
        .name("agent")
        .daemon()
        .start(
            () -> {
              try {
                while (true) {
                  Thread.sleep(POLL);
                  setting.accept(read(file));
                }
              } catch (IOException | InterruptedException runOver) {
                // The setting stays as it was.
              }
            });
  }

  private static long read(String file) throws IOException {
    return Long.parseLong(Files.readString(Path.of(file)));
  }

  /** Rewrites the classes under a prefix that name one of some methods, but never the lab's. */
  static final class Rewriter implements ClassFileTransformer {
    private final String prefix;
    private final List<byte[]> methods;
    private final CodeTransform change;

    Rewriter(String prefix, List<String> methods, CodeTransform change) {
      this.prefix = prefix;
      this.methods = methods.stream().map(it -> it.getBytes(StandardCharsets.UTF_8)).toList();
      this.change = change;
      namesAMethod(new byte[0]); // Loads what it needs, which cannot be done while transforming.
    }

    @Override
    public byte @Nullable [] transform(
        ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] code) {
      if (name == null
          || !name.startsWith(prefix)
          || name.startsWith("org/chainmail/lab/")
          || !namesAMethod(code)) {
        return null;
      }
      ClassFile files =
          ClassFile.of(
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())));
      return files.transformClass(
          files.parse(code), ClassTransform.transformingMethodBodies(change));
    }

    private boolean namesAMethod(byte[] code) {
      for (byte[] method : methods) {
        if (Bytes.indexOf(code, method) >= 0) {
          return true;
        }
      }
      return false;
    }
  }
}
