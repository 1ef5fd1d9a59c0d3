package org.chainmail.bucket;

import com.google.common.base.Throwables;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.TrustManager;
import org.chainmail.wire.TrustedRoots;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A bucket on an S3 server. The SDK tries a call three times if the fault may pass. */
final class S3Bucket implements Bucket {
  private static final int CONNECTIONS = 128;
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(10);
  private static final Duration CALL_LIMIT = Duration.ofMinutes(1);

  private final BucketAddress.InS3 address;
  private final URI endpoint;
  private final S3Client client;

  S3Bucket(BucketAddress.InS3 address, AwsSettings settings) throws IOException {
    this.address = address;
    endpoint = settings.endpoint();
    client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(settings.region())
            .credentialsProvider(settings.credentials())
            .defaultsMode(DefaultsMode.STANDARD) // "auto" would ask a metadata address.
            .forcePathStyle(true)
            // Many servers refuse the chunked bodies and trailing checksums that Amazon's takes.
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(call -> call.apiCallTimeout(CALL_LIMIT))
            .httpClientBuilder(connections(settings))
            .build();
  }

  private static Apache5HttpClient.Builder connections(AwsSettings settings) throws IOException {
    TrustManager[] trusted = TrustedRoots.withAlso(settings.trustedFiles());
    return Apache5HttpClient.builder()
        .maxConnections(CONNECTIONS)
        .socketTimeout(SILENCE_LIMIT)
        .expectContinueEnabled(false)
        .proxyConfiguration(
            ProxyConfiguration.builder().useEnvironmentVariableValues(false).build())
        .tlsTrustManagersProvider(() -> trusted);
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    try {
      client.putObject(
          put -> put.bucket(address.bucket()).key(address.prefix() + key),
          RequestBody.fromContentProvider(
              () -> new ByteArrayInputStream(content), content.length, "application/octet-stream"));
    } catch (SdkException e) {
      throw explained(e);
    }
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    try {
      return Optional.of(
          client
              .getObjectAsBytes(get -> get.bucket(address.bucket()).key(address.prefix() + key))
              .asByteArrayUnsafe());
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    } catch (SdkException e) {
      throw explained(e);
    }
  }

  @Override
  public boolean has(String key) throws IOException {
    try {
      client.headObject(head -> head.bucket(address.bucket()).key(address.prefix() + key));
      return true;
    } catch (NoSuchKeyException _) {
      return false;
    } catch (SdkException e) {
      throw explained(e);
    }
  }

  @Override
  public void delete(String key) throws IOException {
    try {
      client.deleteObject(delete -> delete.bucket(address.bucket()).key(address.prefix() + key));
    } catch (NoSuchKeyException _) {
      // Amazon's server calls this a success, and not all others do.
    } catch (SdkException e) {
      throw explained(e);
    }
  }

  @Override
  public void list(String folder, Visitor visitor) throws IOException {
    try {
      for (S3Object object :
          client
              .listObjectsV2Paginator(
                  list ->
                      list.bucket(address.bucket())
                          .prefix(address.prefix() + folder)
                          .delimiter("/"))
              .contents()) {
        String key = object.key().substring(address.prefix().length());
        if (!key.equals(folder)
            && !visitor.visit(new Item(key, object.size(), object.lastModified().toEpochMilli()))) {
          return;
        }
      }
    } catch (SdkException e) {
      throw explained(e);
    }
  }

  private IOException explained(SdkException failure) {
    String problem =
        failure instanceof S3Exception refusal
            ? "answered " + meaningOf(refusal)
            : "cannot be reached: " + Throwables.getRootCause(failure).getMessage();
    return new IOException("%s at %s %s".formatted(address, endpoint, problem), failure);
  }

  private static String meaningOf(S3Exception refusal) {
    String code =
        Objects.requireNonNullElse(
            refusal.awsErrorDetails().errorCode(), "with status " + refusal.statusCode());
    return code
        + switch (code) {
          case "NoSuchBucket" -> ": create the bucket, or correct its name";
          case "InvalidAccessKeyId" -> ": check AWS_ACCESS_KEY_ID";
          case "SignatureDoesNotMatch" -> ": check AWS_SECRET_ACCESS_KEY";
          case "AccessDenied" -> ": the key must be allowed to get, put, list and delete there";
          case "AuthorizationHeaderMalformed", "PermanentRedirect" ->
              ": check AWS_REGION and AWS_ENDPOINT_URL";
          case "RequestTimeTooSkewed" -> ": check this host's clock";
          case "InternalError" -> ": it may be full. See that server's log";
          case "with status 404" -> ": check that AWS_ENDPOINT_URL is an S3 server's";
          default -> "";
        };
  }

  @Override
  public void close() {
    client.close();
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
