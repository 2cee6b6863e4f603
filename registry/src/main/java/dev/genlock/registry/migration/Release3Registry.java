package dev.genlock.registry.migration;

import static dev.genlock.registry.migration.IsolatedClasses.call;
import static dev.genlock.registry.migration.IsolatedClasses.getField;

import dev.genlock.protocol.codec.MessageCodec;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tools.jackson.databind.node.ObjectNode;

/**
 * The state machine of release 0.3.0, which also has the rules of releases 0.1.0 and 0.2.0. It runs
 * from that release's jars, in a node that is never started. Only bytes enter and leave it.
 */
final class Release3Registry {
  static final int CLUSTER_VERSION = 3;
  private static final int CLUSTER_VERSION_OF_RELEASE_1 = 1;
  private static final String CATALOG_EXPORT = "registry.catalog.machine.CatalogExport";
  private static final String IMAGE_EDITOR = "core.image.ImageEditor";

  private final IsolatedClasses classes = PreviousRelease.getClasses();
  private final Object state;
  private final Object catalog;

  Release3Registry() {
    Object address = classes.createObject("core.image.Address", "localhost", 1);
    Object loop =
        classes.createProxy(
            "protocol.transport.EventLoop",
            (_, method, _) -> method.getName().equals("getRandom") ? new Random(0) : (Object) 0L);
    AtomicReference<Object> created = new AtomicReference<>();
    UnaryOperator<Object> createCatalog =
        host ->
            created.updateAndGet(
                _ -> classes.createObject("registry.catalog.ReplicatedCatalog", host));
    Object node =
        classes.createObject(
            "registry.node.RegistryNode",
            classes.createObject("registry.node.RegistryNodeSettings", address, List.of(address)),
            loop,
            null,
            null,
            createCatalog);
    state = call(node, "getState");
    catalog = created.getPlain();
  }

  void applyEntry(byte[] entry) {
    call(state, "apply", classes.callStatic("registry.state.LogEntry", "decode", entry), catalog);
  }

  void installSnapshot(byte[] snapshot) {
    ((Runnable) call(state, "decodeSnapshot", snapshot, catalog)).run();
  }

  /** Returns a function that encodes the present state in the old format, on any thread. */
  @SuppressWarnings("unchecked")
  Supplier<byte[]> captureSnapshot() {
    return (Supplier<byte[]>) call(state, "captureSnapshot", catalog);
  }

  /**
   * Returns a snapshot at cluster version 3, after which this object is unusable. The epoch stays,
   * because a salvage compares it with those of the store nodes.
   */
  SplitSnapshot upgradeSnapshot() {
    Object image = call(state, "getImage");
    Object editor = classes.createObject(IMAGE_EDITOR, image);
    if ((int) call(image, "clusterVersion") < CLUSTER_VERSION) {
      raiseClusterVersion(editor);
      call(catalog, "convertState", editor, call(state, "getClusterTimeMicros"));
    }
    Object wholeImage =
        call(
            call(editor, "toImage"),
            "computeDeltaFrom",
            classes.getStaticField("core.image.ClusterImage", "EMPTY"));
    byte[] imageBytes =
        (byte[]) classes.callStatic("protocol.codec.MessageCodec", "encode", wholeImage);
    SplitSnapshot snapshot = new SplitSnapshot(captureSnapshot().get());
    snapshot.tree.set(
        "image",
        MessageCodec.decode(imageBytes, ObjectNode.class)
            .put("epoch", (long) call(image, "epoch")));
    return snapshot;
  }

  /** Returns the catalog of a backup of cluster version 1 or 2 as one of version 3. */
  static byte[] upgradeBackup(byte[] bytes) {
    IsolatedClasses classes = PreviousRelease.getClasses();
    Object backup = classes.callStatic(CATALOG_EXPORT, "decodeCatalog", bytes);
    Object imageEditor = classes.createObject(IMAGE_EDITOR, call(backup, "image"));
    raiseClusterVersion(imageEditor);
    Object editor =
        classes.createObject(
            "registry.catalog.state.CatalogEditor",
            call(backup, "state"),
            imageEditor,
            call(backup, "timeMicros"),
            /* rollbackWindowMicros */ 0L,
            /* dryRun, which keeps the epoch */ true);
    Object history = call(backup, "history");
    classes.callStatic(
        "registry.catalog.generation.StateConverter", "convertState", editor, history);
    Object reply =
        classes.callStatic(
            CATALOG_EXPORT, "exportCatalog", editor, "", history, call(backup, "retryRecords"));
    return (byte[]) call(reply, "catalog");
  }

  private static void raiseClusterVersion(Object imageEditor) {
    boolean isRelease1 =
        (int) call(imageEditor, "getClusterVersion") == CLUSTER_VERSION_OF_RELEASE_1;
    call(imageEditor, "raiseClusterVersion", CLUSTER_VERSION);
    if (isRelease1) {
      Object views = getField(imageEditor, "views");
      for (Object view : ((Map<?, ?>) call(views, "getAll")).values()) {
        call(views, "put", call(view, "withRelease1Limits"));
      }
    }
  }
}
