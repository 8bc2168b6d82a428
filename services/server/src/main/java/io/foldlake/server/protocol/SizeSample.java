package io.foldlake.server.protocol;

import java.util.Comparator;

/**
 * About {@code sizeBytes} of staged rows start at {@code position}. Owners cut chunks at these
 * positions.
 */
public record SizeSample(KeyPosition position, long sizeBytes) {
  public static final Comparator<SizeSample> ORDER =
      Comparator.comparing(SizeSample::position, KeyPosition.ORDER);
}
