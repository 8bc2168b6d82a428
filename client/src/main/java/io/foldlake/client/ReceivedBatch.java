package io.foldlake.client;

import org.apache.arrow.vector.types.pojo.Schema;

/**
 * A batch of a stream that is not yet decoded.
 *
 * @param skippedCount the leading rows that an earlier attempt of the stream delivered
 */
record ReceivedBatch(Schema schema, FlightMessage message, int skippedCount) {
  boolean hasRows() {
    return skippedCount < message.getRowCount();
  }

  boolean isSchemaChange() {
    return message.metadata().path("schema_changed").asBoolean();
  }
}
