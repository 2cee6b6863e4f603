# A cut-off gateway names the rolled-back model as active

**Found by** an independent test of rollouts under partitions.

**How it showed.** `get_active_model()` returned the revoked manifest for as long as the gateway was cut off. Once the scenario polled the model, 4 of 400 simulator seeds showed the same for the Java client.

**Cause.** The answer was the last route state that the client had heard. No lease stood behind it.

**Fix.** A route state now has a confirmation: a lookup, or a pong after which the node had no unsent update. It lasts 1.8 s from the request, which is the 5 s of the promise less the fence time and clock drift. Without one, `FeatureReader.getActiveModel` looks the route up or fails, and listeners wait. The gateway looks it up for every call, and Python discards a response that took over 1.8 s. A store node sends pending route updates before any pong.

The pong could have carried the remaining lease, which would give about 4.5 s instead of 1.8 s. Clients of 0.4.0 refuse a longer frame, so it does not.

**Test.** `ActiveModelTest`, and the rule for `ModelPoll` in `RouteChecker`, which the simulator and `genlock verify` apply.

**Cost.** A poll through a gateway takes one request to a store node; concurrent polls share it. In Java a poll can now block or throw `UNAVAILABLE`.
