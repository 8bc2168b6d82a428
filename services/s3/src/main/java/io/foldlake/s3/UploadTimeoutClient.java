package io.foldlake.s3;

import io.foldlake.runtime.Scheduler;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Aborts a request whose connection takes none of its body for {@code timeout}, which the SDK then
 * repeats. A socket's own timeout covers only reads.
 */
record UploadTimeoutClient(SdkHttpClient delegate, Scheduler scheduler, Duration timeout)
    implements SdkHttpClient {
  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return request
        .contentStreamProvider()
        .<ExecutableHttpRequest>map(body -> new Upload(request, body))
        .orElseGet(() -> delegate.prepareRequest(request));
  }

  @Override
  public void close() {
    delegate.close();
  }

  private final class Upload implements ExecutableHttpRequest {
    private final ExecutableHttpRequest execution;
    private volatile @Nullable Long lastReadNanos;
    private volatile boolean isDone;
    private volatile Runnable cancelCheck = () -> {};

    Upload(HttpExecuteRequest request, ContentStreamProvider body) {
      execution =
          delegate.prepareRequest(
              HttpExecuteRequest.builder()
                  .request(request.httpRequest())
                  .contentStreamProvider(() -> recordReads(body.newStream()))
                  .build());
    }

    /** The HTTP client reads more of the body when it has written the previous part. */
    private InputStream recordReads(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          lastReadNanos = scheduler.getNanoTime();
          return super.read(bytes, offset, length);
        }
      };
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      checkProgress();
      try {
        return execution.call();
      } finally {
        isDone = true;
        cancelCheck.run();
      }
    }

    private void checkProgress() {
      if (isDone) {
        return;
      }
      Long readNanos = lastReadNanos;
      Duration remaining =
          readNanos == null ? timeout : timeout.minusNanos(scheduler.getNanoTime() - readNanos);
      if (remaining.isPositive()) {
        cancelCheck = scheduler.schedule(remaining, this::checkProgress);
      } else {
        abort();
      }
    }

    @Override
    public void abort() {
      execution.abort();
    }
  }
}
