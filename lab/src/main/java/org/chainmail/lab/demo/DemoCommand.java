package org.chainmail.lab.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Watch a ward race to post, and a lying relay get caught, on a cluster of its own.")
public final class DemoCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--keep",
      paramLabel = "DIR",
      description = "Keep the cluster, the devices and the evidence in this new folder.")
  private @Nullable Path keep;

  @Override
  public Integer call() throws IOException {
    if (keep != null && Files.exists(keep)) {
      throw new IOException(keep + " already exists; give --keep a new folder");
    }
    Path folder =
        keep == null ? Files.createTempDirectory("chainmail-demo") : Files.createDirectories(keep);
    Narrator narrator = new Narrator(Objects.requireNonNull(spec).commandLine().getOut());
    try (LocalCluster cluster =
            LocalCluster.create(folder.resolve("cluster"), ClusterPlan.ofNodes(3));
        Demo demo = new Demo(cluster, folder, narrator)) {
      Path evidence = demo.run();
      if (keep != null) {
        narrator.say("Check it yourself: chainmail audit %s --dir %s", evidence, cluster.dir());
      }
    } finally {
      if (keep == null) {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    return 0;
  }
}
