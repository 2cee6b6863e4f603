package dev.genlock.protocol.admin;

import dev.genlock.core.error.ErrorCode;

/** One reason why a change is, or would be, refused. */
public record Refusal(ErrorCode code, String message) {}
