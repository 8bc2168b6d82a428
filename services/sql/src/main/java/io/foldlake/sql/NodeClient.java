package io.foldlake.sql;

import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Sends the table requests of the SQL process to its node. Thread-safe. */
final class NodeClient {
  private final Path directory;
  private final Deque<ProcessConnection> idleConnections = new ConcurrentLinkedDeque<>();

  NodeClient(Path directory) {
    this.directory = directory;
  }

  /** Returns the answer to a request, and puts its body in {@code body}. */
  ProcessMessage callNode(ProcessMessage.TableRequest request, NativeBuffer body) {
    ProcessConnection connection = takeConnection();
    try {
      connection.sendMessage(request);
      ProcessMessage answer = connection.receiveMessage(body);
      idleConnections.push(connection);
      return answer;
    } catch (RuntimeException | Error e) {
      // It may be in the middle of a frame.
      connection.close();
      throw e;
    }
  }

  /** Sends a request that has no answer. */
  void notifyNode(ProcessMessage.TableRequest request) {
    ProcessConnection connection = takeConnection();
    connection.sendMessage(request);
    idleConnections.push(connection);
  }

  private ProcessConnection takeConnection() {
    ProcessConnection connection = idleConnections.poll();
    if (connection == null) {
      Path file = SharedRegion.createFile(directory);
      connection = ProcessConnection.openConnection(directory.resolve(SqlProcess.SOCKET_NAME));
      connection.mapRegion(file);
      connection.sendMessage(new ProcessMessage.Region(file.toString()));
    }
    return connection;
  }
}
