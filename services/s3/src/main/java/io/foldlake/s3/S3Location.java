package io.foldlake.s3;

import io.foldlake.common.FoldlakeException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A bucket and a key prefix, which is empty or ends with a slash. */
public record S3Location(String bucket, String keyPrefix) {
  private static final int MAX_URL_LENGTH = 512;
  private static final Pattern URL =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w=-][\\w.=-]*)*)/?");

  /** Parses {@code s3://BUCKET} or {@code s3://BUCKET/PREFIX}. Throws INVALID_ARGUMENT. */
  public static S3Location parseUrl(String url) {
    Matcher matcher = URL.matcher(url);
    if (url.length() > MAX_URL_LENGTH || !matcher.matches()) {
      // The value is not repeated, since a malformed URL can contain a password.
      throw FoldlakeException.invalidArgument(
          "object-store is not s3://BUCKET/PREFIX of at most %d characters, with a prefix of letters, digits, '/', '-', '_', '=' and inner '.'",
          MAX_URL_LENGTH);
    }
    String path = matcher.group(2);
    return new S3Location(matcher.group(1), path.isEmpty() ? "" : path.substring(1) + "/");
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + keyPrefix;
  }
}
