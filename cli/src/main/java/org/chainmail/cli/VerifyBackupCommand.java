package org.chainmail.cli;

import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.consensus.backup.ShardRestore;
import org.chainmail.consensus.backup.StoredBackup;
import picocli.CommandLine.Command;

@Command(
    name = "verify-backup",
    description = {
      "Read and check all that a restore would, and write nothing.",
      "Exits with 4 if a shard has a gap, a second history, or nothing."
    })
final class VerifyBackupCommand extends BackupAction {
  @Override
  int run(StoredBackup backup) throws IOException {
    List<ShardRestore> shards = backup.shards();
    LongConsumer progress = progress("Verifying", shards);
    for (ShardRestore shard : shards) {
      shard.verify(progress);
      describe(shard, "Verified", new JsonObject());
    }
    int bytes = backup.directory().length;
    print(
        "Verified the cluster's map and the authority's directory.",
        new JsonObject().put("directory_bytes", bytes));
    return exitFor(shards);
  }
}
