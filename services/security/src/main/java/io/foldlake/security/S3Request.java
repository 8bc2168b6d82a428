package io.foldlake.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request with an AWS Signature Version 4 in its {@code Authorization} header. The access
 * key id is a token's id, and the secret key is the token.
 *
 * @param headers returns the values of a header, whatever the case of its name
 */
public record S3Request(String method, URI uri, Function<String, @Nullable List<String>> headers) {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";

  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          ALGORITHM
              + " Credential=(?<id>\\w{1,128})/(?<scope>\\d{8}/[\\w-]{1,64}/s3/aws4_request), ?"
              + "SignedHeaders=(?<names>[a-z0-9;_-]{1,2048}), ?Signature=(?<signature>[0-9a-f]{64})");

  /** Returns the token id. Throws UNAUTHENTICATED. */
  String verifySignature(TokenKey key, long nowMillis) {
    Matcher fields = AUTHORIZATION.matcher(getHeader("authorization"));
    if (!fields.matches() || !TokenKey.TOKEN_ID.matcher(fields.group("id")).matches()) {
      throw createError("the access key id is not the ID of a token flk_ID_SIGNATURE");
    }
    checkTime(nowMillis);
    String tokenId = fields.group("id");
    String expected =
        computeSignature(key.formatToken(tokenId), fields.group("scope"), fields.group("names"));
    if (!MessageDigest.isEqual(
        expected.getBytes(UTF_8), fields.group("signature").getBytes(UTF_8))) {
      throw createError(
          "the signature is wrong for token_id=%s; the secret key is the whole token"
              .formatted(tokenId));
    }
    return tokenId;
  }

  private void checkTime(long nowMillis) {
    Instant now = Instant.ofEpochMilli(nowMillis);
    try {
      Instant signedAt = TIME_FORMAT.parse(getHeader("x-amz-date"), Instant::from);
      if (Duration.between(signedAt, now).abs().compareTo(MAX_CLOCK_SKEW) > 0) {
        throw createError(
            "x-amz-date=%s differs from the node's time=%s by more than %s"
                .formatted(signedAt, now, MAX_CLOCK_SKEW));
      }
    } catch (DateTimeParseException _) {
      throw createError("the header x-amz-date is missing or malformed");
    }
  }

  String computeSignature(String secretKey, String scope, String signedHeaderNames) {
    String canonicalRequest =
        String.join(
            "\n",
            method,
            uri.getRawPath(),
            formatQuery(),
            Arrays.stream(signedHeaderNames.split(";"))
                .distinct()
                .map(name -> name + ":" + getHeader(name) + "\n")
                .collect(Collectors.joining()),
            signedHeaderNames,
            getHeader("x-amz-content-sha256"));
    byte[] signingKey = ("AWS4" + secretKey).getBytes(UTF_8);
    for (String scopePart : scope.split("/")) {
      signingKey = TokenKey.computeHmac(signingKey, scopePart);
    }
    String signedText =
        String.join("\n", ALGORITHM, getHeader("x-amz-date"), scope, hashText(canonicalRequest));
    return HexFormat.of().formatHex(TokenKey.computeHmac(signingKey, signedText));
  }

  private String formatQuery() {
    return Arrays.stream(Objects.toString(uri.getRawQuery(), "").split("&"))
        .filter(parameter -> !parameter.isEmpty())
        .map(parameter -> parameter.contains("=") ? parameter : parameter + "=")
        .sorted(Comparator.comparing(parameter -> parameter.replace('=', '\0')))
        .collect(Collectors.joining("&"));
  }

  private String getHeader(String name) {
    return Objects.requireNonNullElse(headers.apply(name), List.<String>of()).stream()
        .map(value -> value.strip().replaceAll(" +", " "))
        .collect(Collectors.joining(","));
  }

  private static String hashText(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static FoldlakeException createError(String detail) {
    return new FoldlakeException(ErrorCode.UNAUTHENTICATED, detail);
  }
}
