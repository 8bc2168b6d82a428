package io.foldlake.sql;

import org.apache.arrow.vector.types.pojo.Schema;

/** The columns of a statement's result, and the types of its parameters in order. */
public record QueryDescription(Schema resultSchema, Schema parameterSchema) {}
