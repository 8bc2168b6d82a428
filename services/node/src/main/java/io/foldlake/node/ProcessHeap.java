package io.foldlake.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.foldlake.runtime.HeapGuard;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** The heap of this JVM. */
final class ProcessHeap implements HeapGovernor.Heap {
  /** Young pools are those that support no usage threshold. */
  private final List<MemoryPoolMXBean> tenuredPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  /** Lets {@code governor} see every collection and admit every large allocation of the process. */
  void attachGovernor(HeapGovernor governor) {
    HeapGuard.setAdmission(governor);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (notification, _) -> {
                var info =
                    GarbageCollectionNotificationInfo.from(
                        (CompositeData) notification.getUserData());
                governor.resizeCaches(info.getGcAction().equals("end of major GC"));
              },
              null,
              null);
    }
  }

  @Override
  public long getCapacityBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public long getTenuredBytes() {
    return tenuredPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }

  @Override
  public void collectGarbage() {
    System.gc();
  }
}
