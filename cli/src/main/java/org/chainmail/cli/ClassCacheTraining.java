package org.chainmail.cli;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;

/**
 * Runs the everyday commands against a throwaway cluster. The launcher has Java record which
 * classes they load, and later commands map those in ready-made, which more than halves their
 * start-up.
 */
public final class ClassCacheTraining {
  private static final Launch SHORT_LIVED =
      Launch.DEFAULT.withJvmOptions("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx512m");

  private ClassCacheTraining() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("chainmail-rehearsal");
    try (LocalCluster cluster =
        LocalCluster.create(folder.resolve("cluster"), ClusterPlan.ofNodes(1))) {
      cluster.launchWith(SHORT_LIVED);
      cluster.start();
      String dir = "--dir=" + cluster.dir();
      String ada = "--home=" + folder.resolve("ada");
      String ben = "--home=" + folder.resolve("ben");
      run("cluster", "status", dir, "--json");
      run("enroll", "ada", dir, ada);
      run("enroll", "ben", dir, ben);
      run("new", "Ward", "--with=ben", ada);
      run("send", "Ward", "one", ada, "--json");
      run("read", "Ward", ben);
      run("send", "Ward", "two", ben);
      run("read", "Ward", ada, "--last=9", "--json");
      run("status", ben);
      run("remove", "Ward", "ben", ada);
      cluster.kill();
    } finally {
      MoreFiles.deleteRecursively(folder, ALLOW_INSECURE);
    }
  }

  private static void run(String... words) {
    StringWriter errors = new StringWriter();
    PrintWriter out = new PrintWriter(new SafeWriter(Writer.nullWriter()));
    if (Main.run(out, new PrintWriter(errors), words) != Exit.DONE) {
      throw new IllegalStateException("'%s' failed: %s".formatted(words[0], errors));
    }
  }
}
