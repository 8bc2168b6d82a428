package io.foldlake.sql;

import java.util.List;
import org.apache.arrow.vector.types.pojo.Schema;

/** The columns of a statement's result, and the declarations of its parameters in order. */
public record QueryDescription(Schema resultSchema, List<ParameterDeclaration> parameters) {}
