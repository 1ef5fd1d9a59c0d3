package org.chainmail.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.chainmail.wire.Ports;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.services.s3.S3Client;

/** A real S3 server on loopback, with one bucket, which checks signatures. */
public final class SeaweedFs implements AutoCloseable {
  public static final String BUCKET = "s3://hospital";

  private static final List<String> PORTS =
      List.of(
          "s3.port",
          "s3.port.grpc",
          "master.port",
          "master.port.grpc",
          "volume.port",
          "volume.port.grpc",
          "filer.port",
          "filer.port.grpc");
  private static final String USERS =
      """
      {"identities": [{"name": "relay", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "relay", "secretKey": "made-up-for-tests"}]},
       {"name": "reader", "actions": ["Read", "List"],
        "credentials": [{"accessKey": "reader", "secretKey": "made-up-for-tests"}]}]}
      """;

  private final Path folder;
  private final int port = Ports.freeBlock(PORTS.size());
  private Process process;

  public SeaweedFs(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    Files.writeString(folder.resolve("users.json"), USERS);
    start();
  }

  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL", "http://127.0.0.1:" + port,
        "AWS_ENDPOINT_URL_S3", "",
        "AWS_ACCESS_KEY_ID", "relay",
        "AWS_SECRET_ACCESS_KEY", "made-up-for-tests",
        "AWS_SESSION_TOKEN", "");
  }

  public Bucket open(String prefix) throws IOException {
    return BucketAddress.parse(BUCKET + "/" + prefix).open(environment(), 0);
  }

  private void start() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of("../suite/seaweedfs").toAbsolutePath().toString(),
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=64",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=users.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0"));
    PORTS.forEach(name -> command.add("-%s=%d".formatted(name, port + PORTS.indexOf(name))));
    Path log = folder.resolve("log");
    process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    await()
        .atMost(Duration.ofMinutes(5))
        .ignoreExceptions()
        .until(() -> !process.isAlive() || takesAnObject());
    if (!process.isAlive()) {
      throw new IOException("SeaweedFS did not start: " + Files.readString(log));
    }
  }

  private boolean takesAnObject() throws IOException {
    AwsSettings settings = new AwsSettings(environment());
    URI endpoint = settings.endpoint();
    var direct = ProxyConfiguration.builder().useEnvironmentVariableValues(false).build();
    try (Bucket bucket = open("ready");
        S3Client admin =
            S3Client.builder()
                .endpointOverride(endpoint)
                .region(settings.region())
                .credentialsProvider(settings.credentials())
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                .httpClientBuilder(Apache5HttpClient.builder().proxyConfiguration(direct))
                .build()) {
      if (admin.listBuckets().buckets().isEmpty()) {
        admin.createBucket(create -> create.bucket("hospital"));
      }
      bucket.put("probe", new byte[1]);
      return bucket.get("probe").isPresent();
    }
  }

  /** A frozen server takes connections, and answers nothing. */
  public void setFrozen(boolean frozen) throws IOException, InterruptedException {
    String command = "kill -%s %d".formatted(frozen ? "STOP" : "CONT", process.pid());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly();
    await().atMost(Duration.ofMinutes(1)).until(() -> !process.isAlive());
  }
}
