package dev.genlock.protocol.admin;

import java.util.List;

/**
 * The erasures that the cluster keeps.
 *
 * @param keyCount of all erasures
 * @param recordCount of all erasures. Each has one record for every 4,096 keys of an entity.
 * @param erasures the newest 100, the newest first
 */
public record ErasuresReply(long keyCount, int recordCount, List<ErasureReply> erasures) {}
