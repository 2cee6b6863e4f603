package dev.genlock.protocol.admin;

/** An administrative request with the options that every request accepts. */
public record AdminEnvelope(AdminRequest<?> request, AdminOptions options) {}
