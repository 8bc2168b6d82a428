/**
 * The Arrow Flight server. {@code FlightRouter} passes each call to the package that serves it:
 * {@code commit}, {@code lookup}, {@code scan}, {@code changes}, {@code sql} or {@code actions}.
 *
 * <p>Those packages share {@code arrow} (record batches on the wire), {@code filter} (the columns
 * and filters of a request) and {@code call} (admission, flow control and errors of a gRPC call).
 * Below them are {@code memory} (limits on direct memory) and {@code eventloop}.
 */
package io.foldlake.gateway;
