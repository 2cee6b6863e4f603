package dev.genlock.protocol.serving;

/** A manifest within a deployment. */
public record RouteKey(String deployment, String manifestId) {}
