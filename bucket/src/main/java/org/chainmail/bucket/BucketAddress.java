package org.chainmail.bucket;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.wire.Settings;
import org.chainmail.wire.TypedPaths;

/** Where a bucket is: {@code s3://BUCKET/PREFIX}, or a folder. */
public sealed interface BucketAddress {
  String FORMS = "must be s3://BUCKET/PREFIX, in letters, digits, '.', '-' and '_', or a folder";

  /**
   * Asks nothing of the bucket yet.
   *
   * @param environment holds the AWS settings
   * @param keptFreeBytes what a folder leaves free on its disk
   * @throws IOException if a setting is missing or malformed
   */
  Bucket open(Map<String, String> environment, long keptFreeBytes) throws IOException;

  default Bucket open() throws IOException {
    return open(System.getenv(), 0);
  }

  /** Throws {@link IllegalArgumentException} for any other form. */
  static BucketAddress parse(String typed) {
    try {
      return InS3.parse(typed).orElseGet(() -> new InFolder(TypedPaths.parse(typed)));
    } catch (InvalidPathException e) {
      throw new IllegalArgumentException("'%s' %s".formatted(typed, FORMS), e);
    }
  }

  /** Empty if the setting is absent. */
  static Optional<BucketAddress> of(Settings settings, String key) throws Settings.Mistake {
    if (!settings.has(key)) {
      return Optional.empty();
    }
    String typed = settings.string(key);
    if (typed.isBlank()) {
      throw settings.mistake(key, FORMS);
    }
    try {
      return Optional.of(parse(typed) instanceof InS3 s3 ? s3 : new InFolder(settings.path(key)));
    } catch (IllegalArgumentException e) {
      throw settings.mistake(key, FORMS);
    }
  }

  /** The prefix is empty, or ends with a slash. */
  record InS3(String bucket, String prefix) implements BucketAddress {
    private static final Pattern FORM =
        Pattern.compile("s3://([\\w.-]{3,255})((?:/[\\w-][\\w.-]*){0,32})/?");

    private static Optional<BucketAddress> parse(String typed) {
      Matcher parts = FORM.matcher(typed);
      return parts.matches()
          ? Optional.of(new InS3(parts.group(1), (parts.group(2) + "/").substring(1)))
          : Optional.empty();
    }

    @Override
    public Bucket open(Map<String, String> environment, long keptFreeBytes) throws IOException {
      return new S3Bucket(this, new AwsSettings(environment));
    }

    @Override
    public String toString() {
      return "s3://" + bucket + "/" + prefix;
    }
  }

  record InFolder(Path folder) implements BucketAddress {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(20);

    public InFolder {
      folder = folder.toAbsolutePath().normalize();
    }

    @Override
    public Bucket open(Map<String, String> environment, long keptFreeBytes) {
      return new TimedBucket(new FolderBucket(folder, keptFreeBytes), CALL_LIMIT);
    }

    @Override
    public String toString() {
      return folder.toString();
    }
  }
}
