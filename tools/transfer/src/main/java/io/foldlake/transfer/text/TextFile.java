package io.foldlake.transfer.text;

import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.options.ImportOptions;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * An open text file or pipe. A byte-order mark overrides the given charset, and invalid bytes are
 * an error.
 */
public final class TextFile {
  private static final int READ_BYTES = 256 << 10;

  private final BoundedInputStream countedInput;
  private final long sizeBytes;
  private final Charset charset;
  private final BufferedReader reader;

  public TextFile(ImportOptions options) throws IOException {
    boolean isStandardInput = options.file().equals(ImportOptions.STANDARD_INPUT);
    sizeBytes = isStandardInput ? 0 : Files.size(options.file());
    countedInput =
        BoundedInputStream.builder()
            .setInputStream(
                isStandardInput
                    ? System.in
                    : new BufferedInputStream(
                        new FileInputStream(options.file().toFile()), READ_BYTES))
            .get();
    BOMInputStream input =
        BOMInputStream.builder()
            .setInputStream(countedInput)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : options.charset();
    reader = new BufferedReader(new InputStreamReader(input, charset.newDecoder()));
  }

  public BufferedReader getReader() {
    return reader;
  }

  public double getFraction() {
    return sizeBytes == 0 ? 0 : (double) countedInput.getCount() / sizeBytes;
  }

  public FoldlakeException createEncodingError(long lineNumber) {
    return FoldlakeException.invalidArgument(
        "line=%d or one soon after it is not valid %s; give the file's --encoding, such as windows-1252",
        lineNumber, charset);
  }
}
