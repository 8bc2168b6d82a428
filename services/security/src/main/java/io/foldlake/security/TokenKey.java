package io.foldlake.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secret that all nodes of a cluster share. A token is {@code flk_ID_SIGNATURE}, where the
 * signature is the HMAC-SHA256 of the id, so the coordinator stores no secret.
 */
final class TokenKey {
  /** A root token has every right on the nodes whose {@link RootTokenFile} lists it. */
  static final String ROOT_ID_PREFIX = "root";

  static final Pattern TOKEN_ID = Pattern.compile("(?:" + ROOT_ID_PREFIX + ")?[0-9a-f]{16}");

  private static final Pattern TOKEN = Pattern.compile("flk_(" + TOKEN_ID + ")_[0-9a-f]{64}");
  private static final String ALGORITHM = "HmacSHA256";
  private static final int KEY_BYTES = 32;
  private static final int ID_BYTES = 8;

  private final byte[] key;

  /** Throws IllegalArgumentException, whose message does not contain {@code hexDigits}. */
  TokenKey(String hexDigits) {
    if (!hexDigits.matches("[0-9a-f]{%d}".formatted(2 * KEY_BYTES))) {
      throw new IllegalArgumentException("expected %d hexadecimal digits".formatted(2 * KEY_BYTES));
    }
    key = HexFormat.of().parseHex(hexDigits);
  }

  static boolean isRootId(String tokenId) {
    return tokenId.startsWith(ROOT_ID_PREFIX);
  }

  static String generateKeyDigits() {
    return generateHexDigits(KEY_BYTES);
  }

  static String generateTokenId() {
    return generateHexDigits(ID_BYTES);
  }

  private static String generateHexDigits(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  String formatToken(String tokenId) {
    return "flk_" + tokenId + "_" + HexFormat.of().formatHex(computeHmac(key, tokenId));
  }

  /** Returns the id of {@code token}. Throws UNAUTHENTICATED, without quoting the token. */
  String verifyToken(String token) {
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches()) {
      throw new FoldlakeException(
          ErrorCode.UNAUTHENTICATED, "the token does not have the form flk_ID_SIGNATURE");
    }
    String tokenId = parts.group(1);
    if (!MessageDigest.isEqual(formatToken(tokenId).getBytes(UTF_8), token.getBytes(UTF_8))) {
      throw new FoldlakeException(
          ErrorCode.UNAUTHENTICATED,
          "token_id=%s was not issued by this cluster".formatted(tokenId));
    }
    return tokenId;
  }

  static byte[] computeHmac(byte[] key, String message) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac.doFinal(message.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks algorithm=" + ALGORITHM, e);
    }
  }
}
