package io.foldlake.faulttests.simulation;

import io.foldlake.runtime.Disk;
import io.foldlake.storage.StoredCopies.CopyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Files that outlive processes. A power loss keeps an arbitrary part of what was not synced. */
final class SimulatedDisk {

  private final EventLoop loop;
  private final SortedSet<String> directories = new TreeSet<>(List.of(""));
  private final NavigableMap<String, FileContent> files = new TreeMap<>();
  private final NavigableMap<String, FileContent> durableFiles = new TreeMap<>();

  /** The directory entries that can differ between {@code files} and {@code durableFiles}. */
  private final SortedSet<String> changedPaths = new TreeSet<>();

  private long capacityBytes = 64L << 30;

  /** The disks on this one's volume; empty while its files take no space. */
  private List<SimulatedDisk> sharingDisks = List.of();

  private double errorProbability;
  private long maxLatencyNanos = 1_000_000;
  private boolean isFull;
  private boolean areWritesStalled;
  private Duration lookupLatency = Duration.ZERO;
  private String stalledObjectName;

  private static final class FileContent {
    byte[] bytes = new byte[0];
    int syncedLength;
  }

  SimulatedDisk(EventLoop loop) {
    this.loop = loop;
  }

  void setConditions(double errorProbability, Duration maxLatency, boolean isFull) {
    this.errorProbability = errorProbability;
    maxLatencyNanos = maxLatency.toNanos();
    this.isFull = isFull;
  }

  /** Blocks every later write for ever. */
  void stallWrites() {
    areWritesStalled = true;
  }

  /** Makes the size of a file as slow to get as when its inode is not cached. */
  void setLookupLatency(Duration latency) {
    lookupLatency = latency;
  }

  /** A process reads the capacity at its start. */
  void limitSpace(long capacityBytes, List<SimulatedDisk> sharingDisks) {
    this.capacityBytes = capacityBytes;
    this.sharingDisks = sharingDisks;
  }

  long computeFreeBytes() {
    if (sharingDisks.isEmpty()) {
      // The file count makes a node with several disks use all of them.
      return isFull ? 0 : capacityBytes / 2 - files.size();
    }
    return capacityBytes
        - sharingDisks.stream()
            .flatMap(disk -> disk.files.values().stream())
            .mapToLong(file -> file.bytes.length)
            .sum();
  }

  /** Undoes some unsynced directory changes, and truncates or zeroes some unsynced content. */
  void losePower() {
    for (String path : changedPaths) {
      if (loop.drawChance(0.7)) {
        files.compute(path, (_, _) -> durableFiles.get(path));
      }
    }
    for (FileContent file : files.values()) {
      if (file.syncedLength < file.bytes.length) {
        int intactLength = loop.getRandom().nextInt(file.syncedLength, file.bytes.length + 1);
        file.bytes =
            Arrays.copyOf(
                Arrays.copyOf(file.bytes, intactLength),
                loop.drawChance(0.5) ? intactLength : file.bytes.length);
        if (file.syncedLength < intactLength && loop.drawChance(0.3)) {
          // The device can write later blocks before earlier ones.
          int holeOffset = loop.getRandom().nextInt(file.syncedLength, intactLength);
          Arrays.fill(file.bytes, holeOffset, Math.min(intactLength, holeOffset + 512), (byte) 0);
        }
        file.syncedLength = file.bytes.length;
      }
    }
    // The removal of a directory is undone with that of its files.
    changedPaths.stream()
        .filter(files::containsKey)
        .forEach(path -> directories.add(getParent(path)));
    changedPaths.clear();
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  /** Returns a disk with the present durable content, to stand in later for a restored backup. */
  SimulatedDisk copyDisk() {
    SimulatedDisk copy = new SimulatedDisk(loop);
    copy.directories.addAll(directories);
    durableFiles.forEach((path, file) -> {
      FileContent content = new FileContent();
      content.bytes = Arrays.copyOf(file.bytes, file.syncedLength);
      content.syncedLength = file.syncedLength;
      copy.files.put(path, content);
      copy.directories.add(getParent(path));
    });
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  /**
   * Flips a bit in each copy in a segment, and then flips a bit in, or truncates, each file. Each
   * damage has the given {@code probability}.
   */
  void corruptFiles(double probability) {
    for (CopyRange copy : listCopies()) {
      // A copy at offset 0 has a file of its own.
      if (copy.offset() > 0 && loop.drawChance(probability)) {
        int offset = copy.offset() + loop.getRandom().nextInt(copy.sizeBytes());
        // The segment can be truncated already, or be on another disk of the node.
        if (files.containsKey(copy.path()) && offset < files.get(copy.path()).bytes.length) {
          flipBit(copy.path(), offset);
        }
      }
    }
    for (FileContent file : files.values()) {
      if (file.bytes.length > 0 && loop.drawChance(probability)) {
        int offset = loop.getRandom().nextInt(file.bytes.length);
        file.bytes[offset] ^= 16;
        file.bytes = loop.drawChance(0.3) ? Arrays.copyOf(file.bytes, offset) : file.bytes;
        file.syncedLength = Math.min(file.syncedLength, file.bytes.length);
      }
    }
  }

  /** Returns no copies if an earlier corruption has left the index unreadable. */
  private List<CopyRange> listCopies() {
    try {
      return List.copyOf(new DurableFiles(List.of(this)).locateCopies().values());
    } catch (UncheckedIOException _) {
      return List.of();
    }
  }

  /** No sync of an append that contains {@code objectName} ends. Null stalls no further sync. */
  void stallSyncs(String objectName) {
    stalledObjectName = objectName;
  }

  private boolean isSyncStalled(FileContent file) {
    return stalledObjectName != null
        && new String(file.bytes, StandardCharsets.ISO_8859_1)
                .indexOf(stalledObjectName, file.syncedLength)
            >= 0;
  }

  /**
   * Persists each stalled append with a wrong last byte, as a power loss can. Returns the count.
   */
  int garbleStalledAppends() {
    List<FileContent> stalledFiles = files.values().stream().filter(this::isSyncStalled).toList();
    for (FileContent file : stalledFiles) {
      int offset = file.bytes.length - 1;
      file.bytes[offset] = (byte) (file.bytes[offset] == 1 ? 2 : 1);
      file.syncedLength = file.bytes.length;
    }
    return stalledFiles.size();
  }

  void flipBit(String path, int offset) {
    files.get(path).bytes[offset] ^= 1;
  }

  void zeroBytes(String path, int offset, int length) {
    Arrays.fill(files.get(path).bytes, offset, offset + length, (byte) 0);
  }

  /** Deletes a directory with its content, durably. */
  void deleteDirectory(String directory) {
    for (var paths : List.of(directories, files.keySet(), durableFiles.keySet(), changedPaths)) {
      paths.removeIf(path -> path.equals(directory) || path.startsWith(directory + "/"));
    }
  }

  /** Returns what a power loss would leave of each existing file, by path. */
  NavigableMap<String, ByteBuffer> getDurableFiles() {
    NavigableMap<String, ByteBuffer> contents = new TreeMap<>();
    durableFiles.forEach((path, file) -> {
      if (files.containsKey(path)) {
        contents.put(path, ByteBuffer.wrap(file.bytes, 0, file.syncedLength));
      }
    });
    return contents;
  }

  Disk mountDisk(SimulatedProcess process) {
    return new Mount(process);
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  private static boolean isChild(String path, String directory) {
    return Math.max(0, path.lastIndexOf('/')) == directory.length() && path.startsWith(directory);
  }

  private static <V> NavigableMap<String, V> selectSubtree(
      NavigableMap<String, V> entries, String directory) {
    return directory.isEmpty()
        ? entries
        : entries.subMap(directory + "/", true, directory + "0", false);
  }

  private final class Mount implements Disk {
    private final SimulatedProcess process;

    Mount(SimulatedProcess process) {
      this.process = process;
    }

    /** Waits for the device, and then begins the operation. */
    private void awaitDevice(int sizeBytes) throws IOException {
      CompletableFuture<Void> completion = new CompletableFuture<>();
      long latencyNanos = loop.getRandom().nextLong(maxLatencyNanos);
      process
          .getHardware()
          .accessDisk(
              process.getWorkClass(),
              sizeBytes,
              () -> process.runLater(latencyNanos, () -> completion.complete(null)));
      completion.join();
      beginOperation();
    }

    private void beginOperation() throws IOException {
      if (!process.takeStep() || loop.drawChance(errorProbability)) {
        throw new IOException("Input/output error");
      }
    }

    private FileContent getFile(String path) throws IOException {
      FileContent file = files.get(path);
      if (file == null) {
        throw new NoSuchFileException(path);
      }
      return file;
    }

    @Override
    public void createDirectories(String directory) throws IOException {
      beginOperation();
      for (String path = directory; !path.isEmpty(); path = getParent(path)) {
        directories.add(path);
      }
    }

    @Override
    public OutputFile createFile(String path) throws IOException {
      beginOperation();
      if (!directories.contains(getParent(path))) {
        throw new NoSuchFileException(path);
      }
      changedPaths.add(path);
      FileContent file = files.computeIfAbsent(path, _ -> new FileContent());
      file.bytes = new byte[0];
      file.syncedLength = 0;
      return new OutputFile() {
        @Override
        public void write(ByteBuffer source) throws IOException {
          if (areWritesStalled) {
            new CompletableFuture<Void>().join();
          }
          beginOperation();
          if (computeFreeBytes() < source.remaining()) {
            throw new IOException("No space left on device");
          }
          process.getHardware().recordWrite(source.remaining());
          int offset = file.bytes.length;
          file.bytes = Arrays.copyOf(file.bytes, offset + source.remaining());
          source.get(file.bytes, offset, source.remaining());
        }

        @Override
        public void sync() throws IOException {
          if (isSyncStalled(file)) {
            new CompletableFuture<Void>().join();
          }
          awaitDevice(file.bytes.length - file.syncedLength);
          file.syncedLength = file.bytes.length;
        }

        @Override
        public void close() {
          if (file.syncedLength < file.bytes.length) {
            process
                .getHardware()
                .accessDisk(
                    process.getWorkClass(), file.bytes.length - file.syncedLength, () -> {});
          }
        }
      };
    }

    @Override
    public InputFile openFile(String path) throws IOException {
      beginOperation();
      FileContent file = getFile(path);
      return new InputFile() {
        @Override
        public int read(ByteBuffer target, long offset) throws IOException {
          awaitDevice(Math.clamp(file.bytes.length - offset, 0, target.remaining()));
          int length = Math.clamp(file.bytes.length - offset, 0, target.remaining());
          target.put(file.bytes, (int) Math.min(offset, file.bytes.length), length);
          return length;
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void rename(String sourcePath, String targetPath) throws IOException {
      beginOperation();
      if (!directories.contains(getParent(targetPath))) {
        throw new NoSuchFileException(targetPath);
      }
      files.put(targetPath, getFile(sourcePath));
      files.remove(sourcePath);
      changedPaths.add(sourcePath);
      changedPaths.add(targetPath);
    }

    @Override
    public void syncFile(String path) throws IOException {
      FileContent file = getFile(path);
      awaitDevice(file.bytes.length - file.syncedLength);
      file.syncedLength = file.bytes.length;
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
      awaitDevice(0);
      for (String path : changedPaths) {
        if (isChild(path, directory)) {
          durableFiles.compute(path, (_, _) -> files.get(path));
        }
      }
      changedPaths.removeIf(path -> isChild(path, directory));
    }

    @Override
    public boolean delete(String path) throws IOException {
      beginOperation();
      if (directories.contains(path) && !list(path).isEmpty()) {
        throw new java.nio.file.DirectoryNotEmptyException(path);
      }
      changedPaths.add(path);
      return files.remove(path) != null || directories.remove(path);
    }

    @Override
    public List<String> list(String directory) throws IOException {
      beginOperation();
      return Stream.concat(selectSubtree(files, directory).keySet().stream(), directories.stream())
          .filter(path -> !path.isEmpty() && isChild(path, directory))
          .map(path -> path.substring(path.lastIndexOf('/') + 1))
          .sorted()
          .toList();
    }

    @Override
    public long getFileSizeBytes(String path) throws IOException {
      if (!lookupLatency.isZero()) {
        process.sleep(lookupLatency);
      }
      return getFile(path).bytes.length;
    }

    @Override
    public long getFreeBytes() {
      return computeFreeBytes();
    }

    @Override
    public long getCapacityBytes() {
      return capacityBytes;
    }
  }
}
