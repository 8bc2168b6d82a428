package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.Disk;
import io.foldlake.runtime.SpannedDisk;
import io.foldlake.runtime.WorkClass;
import io.foldlake.storage.segment.BodyState;
import io.foldlake.storage.segment.PackedStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares a packed store with a map, while its process crashes or loses power at random disk
 * operations, recoveries included. Every third seed also has disk errors and damaged index files.
 */
class PackedStoreCrashTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 45);
  private static final int PROCESS_COUNT = 12;
  private static final int SEGMENT_BYTES = 20_000;
  private static final int ABSENT = 0;
  private static final List<String> NAMES =
      IntStream.range(0, 400)
          .mapToObj(index -> "t" + index % 3 + "/" + index + "/a")
          .sorted()
          .toList();

  @Test
  void keepsAcknowledgedUpdatesAndReclaimsAllSpace() {
    int moveCount = 0;
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      var run = new CrashRun(seed);
      try {
        run.runProcesses();
      } catch (AssertionError e) {
        throw new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
      }
      moveCount += run.moveCount;
    }
    assertThat(moveCount).isGreaterThan(100 * SEED_COUNT);
  }

  /** The body of a name starts with its version, which determines the rest. */
  private static ByteBuffer createBody(String name, int version) {
    var random = new SplittableRandom(31L * name.hashCode() + version);
    byte[] body = new byte[16 + random.nextInt(1 << random.nextInt(1, 13))];
    random.nextBytes(body);
    return ByteBuffer.wrap(body).putInt(0, version);
  }

  private static final class CrashRun implements PackedStore.Owner {
    private final EventLoop loop;
    private final SplittableRandom random;
    private final boolean hasDiskFaults;
    private final List<SimulatedDisk> disks;
    private final SimulatedProcess driver;

    /** The versions that a name may have. A name without an entry may have any. */
    private final Map<String, Set<Integer>> allowedVersions = new TreeMap<>();

    private final Set<String> busyNames = new HashSet<>();
    private int latestVersion;
    private int moveCount;

    CrashRun(long seed) {
      loop = new EventLoop(seed);
      random = loop.getRandom();
      hasDiskFaults = seed % 3 == 0;
      disks = Stream.generate(() -> new SimulatedDisk(loop)).limit(1 + seed % 2).toList();
      driver = createProcess();
      NAMES.forEach(name -> allowVersion(name, ABSENT));
    }

    private SimulatedProcess createProcess() {
      return new SimulatedProcess(loop, new SimulatedHardware(loop));
    }

    void runProcesses() {
      loop.runUntil(
          driver.submit(() -> {
            for (int index = 0; index < PROCESS_COUNT; index++) {
              runUntilCrash();
            }
            setErrorProbability(0);
            try {
              checkReclamation();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            return true;
          }),
          Duration.ofHours(10));
    }

    private void runUntilCrash() {
      SimulatedProcess process = createProcess();
      var crash = new CompletableFuture<Boolean>();
      process.armFault(
          random.nextLong(1, loop.drawChance(0.3) ? 40 : 4000),
          () -> {
            process.killProcess();
            crash.complete(true);
          });
      setErrorProbability(0);
      process.execute(() -> {
        try {
          PackedStore store = openStore(process);
          checkContent(store);
          setErrorProbability(hasDiskFaults ? 0.02 : 0);
          for (WorkClass workClass :
              List.of(WorkClass.COMMIT, WorkClass.COMMIT, WorkClass.COMMIT, WorkClass.BULK)) {
            process.execute(
                workClass, () -> repeatStep(process, 250, () -> updateNames(process, store)));
          }
          process.execute(
              WorkClass.BACKGROUND,
              () ->
                  repeatStep(
                      process,
                      10_000,
                      () -> store.runMaintenance(random.nextInt(5 * SEGMENT_BYTES), _ -> {})));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      });
      crash.join();
      busyNames.clear();
      if (loop.drawChance(0.6)) {
        disks.forEach(SimulatedDisk::losePower);
      }
      if (hasDiskFaults && loop.drawChance(0.5)) {
        damageIndex();
      }
    }

    private interface Step {
      void runStep() throws IOException;
    }

    private void repeatStep(SimulatedProcess process, int maxPauseMillis, Step step) {
      while (true) {
        process.sleep(Duration.ofMillis(random.nextInt(1, maxPauseMillis)));
        try {
          step.runStep();
        } catch (IOException e) {
          if (!hasDiskFaults) {
            throw new UncheckedIOException(e);
          }
        }
      }
    }

    private void updateNames(SimulatedProcess process, PackedStore store) throws IOException {
      List<String> names =
          random
              .ints(random.nextInt(1, 5), 0, NAMES.size())
              .mapToObj(NAMES::get)
              .filter(busyNames::add)
              .toList();
      try {
        if (loop.drawChance(0.2)) {
          for (String name : names) {
            checkVersion(name, readVersion(store, name));
            assertThat(store.listNames(name.substring(0, 3), "", NAMES.size()).contains(name))
                .as("whether %s is listed", name)
                .isIn(
                    hasDiskFaults
                        ? List.of(true, false)
                        : List.of(readVersion(store, name) != ABSENT));
          }
          return;
        }
        int version = loop.drawChance(0.4) ? ABSENT : ++latestVersion;
        Map<String, List<ByteBuffer>> bodies = new TreeMap<>();
        for (String name : names) {
          allowedVersions.getOrDefault(name, new HashSet<>()).add(version);
          bodies.put(name, List.of(createBody(name, version)));
        }
        if (version != ABSENT) {
          store.putBodies(bodies);
        } else if (hasDiskFaults) {
          // A failed record or a rebuild can undo a deletion.
          names.forEach(allowedVersions::remove);
          store.deleteBodies(names);
          return;
        } else {
          store.deleteBodies(names);
        }
        // A killed task runs until it blocks, and a deletion hides its failed write.
        if (process.isAlive()) {
          names.forEach(name -> allowVersion(name, version));
        }
      } finally {
        names.forEach(busyNames::remove);
      }
    }

    private void allowVersion(String name, int version) {
      allowedVersions.put(name, new TreeSet<>(Set.of(version)));
    }

    private PackedStore openStore(SimulatedProcess process) throws IOException {
      var store = new PackedStore(process, mountDisks(process), this, SEGMENT_BYTES);
      if (hasDiskFaults) {
        try {
          var _ = store.listNames("", "", NAMES.size());
        } catch (IOException _) {
          store.runMaintenance(Long.MAX_VALUE, _ -> {});
        }
      }
      return store;
    }

    private Disk mountDisks(SimulatedProcess process) {
      return SpannedDisk.spanRoots(disks.stream().map(disk -> disk.mountDisk(process)).toList());
    }

    /** What a recovered store shows must also survive the next crash. */
    private void checkContent(PackedStore store) throws IOException {
      List<String> presentNames = new ArrayList<>();
      for (String name : NAMES) {
        int version = readVersion(store, name);
        checkVersion(name, version);
        if (version != ABSENT) {
          presentNames.add(name);
        }
        if (!hasDiskFaults) {
          allowVersion(name, version);
        }
      }
      assertThat(store.listNames("", "", NAMES.size())).isEqualTo(presentNames);
      assertThat(store.getUsage().liveCount()).isEqualTo(presentNames.size());
    }

    private void checkVersion(String name, int version) {
      assertThat(allowedVersions.getOrDefault(name, Set.of(version)))
          .as("the allowed versions of %s", name)
          .contains(version);
    }

    private int readVersion(PackedStore store, String name) throws IOException {
      try (Disk.InputFile file = store.openBody(name)) {
        if (file == null) {
          return ABSENT;
        }
        ByteBuffer body = ByteBuffer.allocate(5000);
        file.read(body, 0);
        assertThat(isIntact(name, body.flip())).as("whether %s is intact", name).isTrue();
        return body.getInt(0);
      }
    }

    private void checkReclamation() throws IOException {
      PackedStore store = openStore(driver);
      checkContent(store);
      store.deleteBodies(NAMES);
      store.runMaintenance(Long.MAX_VALUE, _ -> {});
      assertThat(store.getUsage()).isEqualTo(new PackedStore.Usage(0, 0, 0));
      assertThat(mountDisks(driver).list("segments")).containsExactly("checkpoint");
    }

    private void setErrorProbability(double probability) {
      disks.forEach(disk -> disk.setConditions(probability, Duration.ofMillis(100), false));
    }

    private void damageIndex() {
      for (SimulatedDisk disk : disks) {
        disk.getDurableFiles()
            .forEach((path, content) -> {
              if (!path.endsWith(".segment") && content.hasRemaining() && loop.drawChance(0.5)) {
                disk.flipBit(path, random.nextInt(Math.min(content.remaining(), 20)));
              }
            });
      }
    }

    @Override
    public BodyState classifyBody(String name, ByteBuffer body) {
      return isIntact(name, body) ? BodyState.INTACT : BodyState.TORN;
    }

    private boolean isIntact(String name, ByteBuffer body) {
      return body.remaining() >= Integer.BYTES && body.equals(createBody(name, body.getInt(0)));
    }

    @Override
    public boolean isLongLived(String name) {
      return name.startsWith("t0");
    }

    @Override
    public void handleDamagedBody(String name) {
      throw new AssertionError(name + " is damaged");
    }

    @Override
    public void handleMovedBody(String name) {
      moveCount++;
    }

    @Override
    public void handleRebuild() {
      assertThat(hasDiskFaults).as("whether a rebuild has a cause").isTrue();
    }
  }
}
