package io.foldlake.storage;

import java.nio.ByteBuffer;

/** Verified bytes of an object, with the size of the whole object. */
record ObjectRange(int objectSizeBytes, ByteBuffer content) {}
