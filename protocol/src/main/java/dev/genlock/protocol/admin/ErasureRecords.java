package dev.genlock.protocol.admin;

import dev.genlock.core.image.Erasure;
import java.util.List;

/** The keyed hashes of a cluster's erasures, in the order of their epochs. */
public record ErasureRecords(List<Erasure> records) {}
