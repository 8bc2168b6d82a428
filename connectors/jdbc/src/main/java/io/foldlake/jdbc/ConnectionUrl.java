package io.foldlake.jdbc;

import io.foldlake.client.ClientOptions;
import io.foldlake.common.FoldlakeException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A parsed JDBC URL.
 *
 * @param address the URL without its properties, which can hold a token
 */
record ConnectionUrl(String address, ClientOptions options) {
  static final String PREFIX = "jdbc:foldlake:";
  static final SortedMap<String, String> PROPERTY_DESCRIPTIONS =
      Collections.unmodifiableSortedMap(
          new TreeMap<>(
              Map.of(
                  "tls",
                      "true or false. By default, false only for a loopback host without token, tokenFile and caFile",
                  "token", "The access token",
                  "tokenFile", "The path of a file with the access token",
                  "caFile", "The path of the cluster's ca.crt",
                  "user", "Ignored",
                  "password", "The access token, if token and tokenFile are absent",
                  "discovery", "true also sends queries to gateways that the URL does not list",
                  "retryTimeout",
                      "The seconds for which a query is retried after its first failure")));

  private static final Pattern URL_PATTERN =
      Pattern.compile("(" + PREFIX + "//([^/?@;&=]++))/?(?:\\?(.*))?");
  private static final int DEFAULT_PORT = 7400;

  /** A property of the URL overrides that of {@code defaults}. Throws INVALID_ARGUMENT. */
  static ConnectionUrl parseUrl(String url, Properties defaults) {
    Matcher matcher = URL_PATTERN.matcher(url.strip());
    if (!matcher.matches()) {
      throw FoldlakeException.invalidArgument(
          "the URL is not of the form jdbc:foldlake://host:port,host:port?name=value&name=value");
    }
    Map<String, String> properties = new HashMap<>();
    // Tools add properties of their own, so only the URL is checked for unknown names.
    defaults
        .stringPropertyNames()
        .forEach(name -> properties.put(name, defaults.getProperty(name)));
    defaults.forEach((name, value) -> properties.put(name.toString(), value.toString()));
    properties.putAll(parseQuery(Objects.requireNonNullElse(matcher.group(3), "")));
    properties.values().removeIf(String::isEmpty);
    return new ConnectionUrl(matcher.group(1), createOptions(matcher.group(2), properties));
  }

  private static Map<String, String> parseQuery(String query) {
    Map<String, String> properties = new HashMap<>();
    for (String assignment : query.isEmpty() ? new String[0] : query.split("&")) {
      String[] parts = assignment.split("=", 2);
      if (parts.length < 2 || !PROPERTY_DESCRIPTIONS.containsKey(parts[0])) {
        throw FoldlakeException.invalidArgument(
            "the URL has property=%.20s; expected name=value with a name of %s",
            parts[0], PROPERTY_DESCRIPTIONS.keySet());
      }
      properties.put(parts[0], URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
    }
    return properties;
  }

  private static ClientOptions createOptions(String hosts, Map<String, String> properties) {
    String scheme = selectScheme(properties);
    ClientOptions options =
        ClientOptions.forEndpoints(
                Stream.of(hosts.split(","))
                    .map(String::strip)
                    .map(host ->
                        scheme
                            + host
                            + (host.endsWith("]") || !host.contains(":") ? ":" + DEFAULT_PORT : ""))
                    .toList())
            .withDiscovery(parseFlag(properties, "discovery"));
    if (properties.containsKey("token")) {
      options = options.withToken(properties.get("token"));
    } else if (properties.containsKey("tokenFile")) {
      options = options.withTokenFile(Path.of(properties.get("tokenFile")));
    } else if (properties.containsKey("password")) {
      options = options.withToken(properties.get("password"));
    }
    if (properties.containsKey("caFile")) {
      options = options.withCaFile(Path.of(properties.get("caFile")));
    }
    String retryTimeout = properties.get("retryTimeout");
    if (retryTimeout == null) {
      return options;
    }
    if (!retryTimeout.matches("\\d{1,9}")) {
      throw FoldlakeException.invalidArgument(
          "retryTimeout=%s is not a number of seconds", retryTimeout);
    }
    return options.withRetryTimeout(Duration.ofSeconds(Long.parseLong(retryTimeout)));
  }

  /** Without a scheme, the client uses TLS unless the host is a loopback one. */
  private static String selectScheme(Map<String, String> properties) {
    if (properties.containsKey("tls")) {
      return parseFlag(properties, "tls") ? "grpc+tls://" : "grpc://";
    }
    return Stream.of("token", "tokenFile", "caFile").anyMatch(properties::containsKey)
        ? "grpc+tls://"
        : "";
  }

  private static boolean parseFlag(Map<String, String> properties, String name) {
    String value = properties.getOrDefault(name, "false");
    if (!value.matches("(?i)true|false")) {
      throw FoldlakeException.invalidArgument("%s=%s is neither true nor false", name, value);
    }
    return Boolean.parseBoolean(value);
  }
}
