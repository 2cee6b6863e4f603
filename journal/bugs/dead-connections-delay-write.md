# Dead connections to a node and to its proxies delayed a write

**Found by** one of 400 simulator seeds, in which a write took 15 s after a client port was cut. That seed was not replayed; scripts reproduce the symptom in two ways.

**Causes.** A failed probe ended the pending requests only if a proxy existed. Without one, the second attempt waited for its 10 s on the same connection, although a new one would have worked.
And nothing tested an idle connection to a proxy, so the write could be passed to a dead one and wait as long there: 17.9 s in total.

**Fix.** A probe that times out on a silent connection closes it, as the probe of a suspect node always did. That replaces the list of pending direct requests.
A request that times out in silence also pings the client's other idle write connections, so both results are known after the same 3 s. Both scripts now end within 9 s.

**Rejected.** Probing a proxy only once it is used costs 3 s for each dead one.

**Cost.** One ping for each idle write connection after such a timeout. A node that is silent for 8 s loses its connection, with the requests in transit.

**Test.** `DeadConnectionTest`. Not run on real processes.
