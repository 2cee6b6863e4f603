package dev.genlock.registry.ratis;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/** Passes each save of Ratis's term and vote through {@link GroupStorage#saveTerm}. */
record GuardedTermFile(RaftStorageMetadataFile file, GroupStorage storage)
    implements RaftStorageMetadataFile {

  /**
   * Loads the log of {@code division} and replaces its file, for which Ratis 3.2.2 has no extension
   * point. Call it last in the state machine's initialization: Ratis loads the log next, and starts
   * no election before.
   */
  static void installInLog(RaftServer.Division division, GroupStorage storage) {
    RaftStorage unguarded = division.getRaftStorage();
    GuardedTermFile termFile = new GuardedTermFile(unguarded.getMetadataFile(), storage);
    RaftStorage guarded =
        GuardedGrpc.createProxy(
            RaftStorage.class,
            (_, method, arguments) ->
                method.getReturnType() == RaftStorageMetadataFile.class
                    ? termFile
                    : GuardedGrpc.forward(unguarded, method, arguments));
    try {
      Object state = openField(division, "state").get(division);
      Object log = ((Supplier<?>) openField(state, "log").get(state)).get();
      openField(log, "storage").set(log, guarded);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RaftServerImpl.state.log.storage is not accessible", e);
    }
  }

  private static Field openField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  @Override
  public RaftStorageMetadata getMetadata() throws IOException {
    return file.getMetadata();
  }

  @Override
  public void persist(RaftStorageMetadata metadata) throws IOException {
    storage.saveTerm(file, metadata);
  }
}
