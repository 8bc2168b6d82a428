package io.foldlake.benchmarks.fluss;

import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.apache.fluss.config.Configuration;
import org.apache.fluss.server.coordinator.CoordinatorServer;
import org.apache.fluss.server.tablet.TabletServer;
import org.apache.fluss.shaded.zookeeper3.org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.fluss.shaded.zookeeper3.org.apache.zookeeper.server.ZooKeeperServer;

/**
 * A whole Fluss cluster in one process on loopback: ZooKeeper, a coordinator and tablet servers.
 * The arguments are the data directory and the number of tablet servers. Prints the coordinator's
 * port, and ends when standard input closes.
 */
public final class FlussServer {
  private static final String HOST = "127.0.0.1";

  private FlussServer() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    File zooKeeperDirectory = directory.resolve("zookeeper").toFile();
    ServerCnxnFactory zooKeeper =
        ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 100);
    zooKeeper.startup(new ZooKeeperServer(zooKeeperDirectory, zooKeeperDirectory, 3000));
    Map<String, String> options =
        Map.of(
            "zookeeper.address",
            HOST + ":" + zooKeeper.getLocalPort(),
            "bind.listeners",
            "FLUSS://" + HOST + ":0",
            "remote.data.dir",
            directory.resolve("remote").toString(),
            "kv.rocksdb.block.cache-size",
            "512mb",
            "netty.server.num-worker-threads",
            "16",
            // By default, Fluss refuses writes once other files fill 85% of the disk.
            "server.data-disk.write-limit-ratio",
            "1.0");
    CoordinatorServer coordinator = new CoordinatorServer(Configuration.fromMap(options));
    coordinator.start();
    for (int id = 0; id < Integer.parseInt(arguments[1]); id++) {
      Configuration configuration = Configuration.fromMap(options);
      configuration.setString("tablet-server.id", Integer.toString(id));
      configuration.setString("data.dir", directory.resolve("local-" + id).toString());
      new TabletServer(configuration).start();
    }
    System.out.println(
        HOST + ":" + coordinator.getRpcServer().getBindEndpoints().getFirst().getPort());
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }
}
