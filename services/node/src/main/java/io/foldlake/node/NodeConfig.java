package io.foldlake.node;

import static io.foldlake.common.FoldlakeException.invalidArgument;

import io.foldlake.cluster.NodeRole;
import io.foldlake.s3.S3Location;
import io.foldlake.security.NodeCredentials;
import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The validated settings of one node.
 *
 * @param dataDirectory the first data directory, which has the files of all roles
 * @param additionalDirectories the other data directories, which have only objects and row files
 * @param host the address at which nodes and clients connect to this node
 * @param listenHost the local address of its server sockets, which can be a wildcard
 * @param coordinatorAddresses the transport addresses, whose port is the base port plus 1
 * @param objectStore null for the replicated file service
 * @param credentialsDirectory null for a node without TLS and tokens, which must be on loopback
 */
public record NodeConfig(
    String nodeId,
    Path dataDirectory,
    List<Path> additionalDirectories,
    String host,
    String listenHost,
    int basePort,
    List<String> coordinatorAddresses,
    List<NodeRole> roles,
    String failureDomain,
    int replicaCount,
    long memoryLimitBytes,
    @Nullable S3Location objectStore,
    boolean hasCoordinatorOverride,
    @Nullable Path credentialsDirectory) {
  public static final int HTTP_PORT_OFFSET = 3;
  public static final int DEFAULT_BASE_PORT = 7400;
  public static final int PORT_COUNT = 10;

  public static final String USAGE =
      """
      Options of a node. A properties file takes the same names without the dashes.
        --id ID                  Unique name of the node (required)
        --data-dir LIST          Where the node keeps its data: one directory per disk, separated by
                                 commas, and always in the same order (required)
        --host HOST              Address at which nodes and clients connect (default 127.0.0.1)
        --listen-host HOST       Local address to listen on, such as 0.0.0.0 in a container
                                 (default: --host)
        --credentials DIRECTORY  This host's directory from `foldlake credentials generate`; turns on
                                 TLS and tokens. Required unless both hosts are loopback addresses
        --port PORT              First of the node's ten ports, and its Flight port (default 7400)
        --coordinators LIST      HOST:PORT of every coordinator, as given to its --host and --port,
                                 separated by commas (default: this node alone)
        --roles LIST             Any of coordinator, storage, worker and gateway (default: all, but
                                 coordinator only on a node in --coordinators)
        --failure-domain NAME    Nodes that can fail together share a name (default: the host)
        --replicas COUNT         Copies of each object in a new cluster, 1 to 5 (default 3)
        --memory SIZE            Limit of the whole process, such as 2g or 800m (default: three
                                 quarters of the machine)
        --object-store URL       Keep the tables in s3://BUCKET/PREFIX, without storage nodes (default:
                                 FOLDLAKE_OBJECT_STORE, else the replicated file service)
        --coordinator-override   Vote without confirming this node's Raft log with the other
                                 coordinators; loses commits if its disk is an old copy
        --config FILE            Properties file; arguments take precedence
      """;

  private static final String OVERRIDE_OPTION = "coordinator-override";
  private static final List<String> OPTION_NAMES =
      List.of(
          "id",
          "data-dir",
          "host",
          "listen-host",
          "credentials",
          "port",
          "coordinators",
          "roles",
          "failure-domain",
          "replicas",
          "memory",
          "object-store",
          OVERRIDE_OPTION,
          "config");
  private static final int MAX_BASE_PORT = 65_536 - PORT_COUNT;
  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,7})([mg])(?:i?b)?", Pattern.CASE_INSENSITIVE);

  public NodeConfig {
    if (!nodeId.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
      throw invalidArgument(
          "id=%s is not 1 to 64 letters, digits, dots, dashes or underscores", nodeId);
    }
    if (host.isBlank() || host.matches("[0.:\\[\\]]+")) {
      throw invalidArgument(
          "host=%s is not an address at which other nodes and clients can reach this node; give a wildcard as option=listen-host",
          host);
    }
    String address = formatTransportAddress(host, basePort);
    if (roles.contains(NodeRole.COORDINATOR) != coordinatorAddresses.contains(address)) {
      throw invalidArgument(
          "roles=%s must include coordinator exactly if coordinators lists this node as %s:%d",
          roles, host, basePort);
    }
    if (Set.copyOf(coordinatorAddresses).size() != coordinatorAddresses.size()) {
      throw invalidArgument("coordinators lists a node twice");
    }
    if (objectStore != null && roles.contains(NodeRole.STORAGE)) {
      throw invalidArgument(
          "roles=%s must not include storage with object-store=%s", roles, objectStore);
    }
    MemoryPlan.divideLimit(memoryLimitBytes, roles);
  }

  /**
   * Parses the options of {@link #USAGE}, as {@code --name value} or {@code --name=value}. Throws
   * INVALID_ARGUMENT.
   */
  public static NodeConfig parseArguments(List<String> arguments) {
    Map<String, String> options = new TreeMap<>();
    for (Deque<String> remaining = new ArrayDeque<>(arguments); !remaining.isEmpty(); ) {
      String argument = remaining.removeFirst();
      if (!argument.startsWith("--")) {
        throw invalidArgument("argument=%s is not an option; options=%s", argument, OPTION_NAMES);
      }
      String[] parts = argument.substring(2).split("=", 2);
      String value =
          parts.length == 2
              ? parts[1]
              : parts[0].equals(OVERRIDE_OPTION) ? "true" : remaining.pollFirst();
      options.put(parts[0], value == null ? "" : value);
    }
    String configFile = options.get("config");
    if (configFile != null) {
      readProperties(Path.of(configFile))
          .forEach((name, value) -> options.putIfAbsent(name.toString(), value.toString().strip()));
    }
    return parseOptions(options);
  }

  private static Properties readProperties(Path file) {
    try (Reader reader = Files.newBufferedReader(file)) {
      var properties = new Properties();
      properties.load(reader);
      return properties;
    } catch (IOException | IllegalArgumentException e) {
      throw invalidArgument("cannot read config=%s: %s", file, e);
    }
  }

  private static NodeConfig parseOptions(Map<String, String> options) {
    options.forEach((name, value) -> {
      if (!OPTION_NAMES.contains(name)) {
        throw invalidArgument("unknown option=%s; options=%s", name, OPTION_NAMES);
      }
      if (value.isEmpty()) {
        throw invalidArgument("option=%s has no value", name);
      }
    });
    String host = options.getOrDefault("host", "127.0.0.1");
    int basePort =
        parseInteger("port", options.getOrDefault("port", "" + DEFAULT_BASE_PORT), MAX_BASE_PORT);
    List<String> coordinators =
        splitList(options.getOrDefault("coordinators", host + ":" + basePort))
            .map(NodeConfig::parseCoordinator)
            .toList();
    boolean isCoordinator = coordinators.contains(formatTransportAddress(host, basePort));
    String objectStore =
        options.getOrDefault("object-store", System.getenv("FOLDLAKE_OBJECT_STORE"));
    String roles =
        options.getOrDefault(
            "roles",
            (isCoordinator ? "coordinator," : "")
                + (objectStore == null ? "storage," : "")
                + "worker,gateway");
    String memory = options.get("memory");
    String override = options.getOrDefault(OVERRIDE_OPTION, "false");
    if (!override.matches("true|false")) {
      throw invalidArgument("%s=%s is not true or false", OVERRIDE_OPTION, override);
    }
    List<Path> directories = parseDirectories(getRequiredOption(options, "data-dir"));
    return new NodeConfig(
        getRequiredOption(options, "id"),
        directories.getFirst(),
        directories.subList(1, directories.size()),
        host,
        options.getOrDefault("listen-host", host),
        basePort,
        coordinators,
        splitList(roles).map(NodeConfig::parseRole).distinct().sorted().toList(),
        options.getOrDefault("failure-domain", host),
        parseInteger("replicas", options.getOrDefault("replicas", "3"), 5),
        memory == null ? JvmOptions.getMachineMemoryBytes() / 4 * 3 : parseMemoryBytes(memory),
        objectStore == null ? null : S3Location.parseUrl(objectStore),
        Boolean.parseBoolean(override),
        options.containsKey("credentials") ? Path.of(options.get("credentials")) : null);
  }

  private static String getRequiredOption(Map<String, String> options, String name) {
    String value = options.get(name);
    if (value == null) {
      throw invalidArgument("option=%s is required", name);
    }
    return value;
  }

  private static Stream<String> splitList(String list) {
    return Arrays.stream(list.split(",", -1)).map(String::strip);
  }

  private static List<Path> parseDirectories(String list) {
    int nameEndIndex = (list + "/").indexOf('/', list.lastIndexOf(','));
    // A value whose commas are all in the path of an existing directory is one path.
    if (!list.contains(",") || Files.isDirectory(Path.of(list.substring(0, nameEndIndex)))) {
      return List.of(Path.of(list));
    }
    if (splitList(list).anyMatch(String::isEmpty)) {
      throw invalidArgument("data-dir=%s has an empty element", list);
    }
    return splitList(list).map(Path::of).toList();
  }

  private static int parseInteger(String name, String text, int maxValue) {
    int value = text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
    if (value < 1 || value > maxValue) {
      throw invalidArgument("%s=%s is not an integer from 1 to %d", name, text, maxValue);
    }
    return value;
  }

  private static String parseCoordinator(String address) {
    int separatorIndex = address.lastIndexOf(':');
    if (separatorIndex < 1) {
      throw invalidArgument("coordinators has address=%s; expected HOST:PORT", address);
    }
    return formatTransportAddress(
        address.substring(0, separatorIndex),
        parseInteger("coordinators port", address.substring(separatorIndex + 1), MAX_BASE_PORT));
  }

  private static NodeRole parseRole(String name) {
    return Arrays.stream(NodeRole.values())
        .filter(role -> role.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            invalidArgument(
                "roles has role=%s; expected coordinator, storage, worker or gateway", name));
  }

  /**
   * Parses a size such as {@code 800m} or {@code 2g}, in powers of 1,024. Throws INVALID_ARGUMENT.
   */
  public static long parseMemoryBytes(String size) {
    Matcher matcher = SIZE.matcher(size);
    if (!matcher.matches()) {
      throw invalidArgument("memory=%s is not an integer followed by m or g", size);
    }
    return Long.parseLong(matcher.group(1)) << (matcher.group(2).equalsIgnoreCase("g") ? 30 : 20);
  }

  private static String formatTransportAddress(String host, int basePort) {
    return host + ":" + (basePort + 1);
  }

  public List<Path> listDataDirectories() {
    return Stream.concat(Stream.of(dataDirectory), additionalDirectories.stream()).toList();
  }

  public int getHttpPort() {
    return basePort + HTTP_PORT_OFFSET;
  }

  public int getTransportPort() {
    return basePort + 1;
  }

  /** Returns the Arrow Flight URI, which answers if the node is a gateway. */
  public String getEndpoint() {
    return (credentialsDirectory == null ? "grpc://" : "grpc+tls://")
        + (host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host)
        + ":"
        + basePort;
  }

  /**
   * Returns the credentials, or null for a node that listens on loopback without them. Throws
   * INVALID_ARGUMENT.
   */
  @Nullable NodeCredentials readCredentials() {
    if (credentialsDirectory != null) {
      return NodeCredentials.readDirectory(credentialsDirectory, host);
    }
    checkLoopbackAddress("host", host);
    checkLoopbackAddress("listen-host", listenHost);
    return null;
  }

  private void checkLoopbackAddress(String optionName, String address) {
    try {
      if (Arrays.stream(InetAddress.getAllByName(address))
          .allMatch(InetAddress::isLoopbackAddress)) {
        return;
      }
    } catch (UnknownHostException e) {
      throw invalidArgument("cannot resolve %s=%s: %s", optionName, address, e.getMessage());
    }
    throw invalidArgument(
        "%s=%s is not a loopback address, so option=credentials is required. Run 'foldlake"
            + " credentials generate DIRECTORY --hosts %s,...' once for the cluster, and pass"
            + " --credentials DIRECTORY/nodes/%s",
        optionName, address, host, host);
  }

  MemoryPlan getMemoryPlan() {
    return MemoryPlan.divideLimit(memoryLimitBytes, roles);
  }
}
