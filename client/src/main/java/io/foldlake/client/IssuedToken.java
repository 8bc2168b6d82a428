package io.foldlake.client;

/** A new access token. {@code token} is the secret, which the cluster does not list again. */
public record IssuedToken(String tokenId, String token) {
  @Override
  public String toString() {
    return "IssuedToken[tokenId=" + tokenId + "]";
  }
}
