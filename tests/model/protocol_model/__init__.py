"""Exhaustively searched models of the commit protocol. See docs/internals/protocol-model.md."""
