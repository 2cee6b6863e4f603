# Console refresh and outages

## Problem

A refresh replaced every row, which dropped the keyboard focus. To protect selected text it paused, without a sign, while any was selected. Without a
registry majority a request stayed pending for 30 s behind a healthy page, and its error named the last store node tried.

## Decisions

- **Patch the page instead of pausing.** Showing "paused" would still have left old data on screen in an incident. The console has no build step and no
  dependency, and its rows have no event handlers, so `patch.js` does this in 30 lines.
- **Report an overdue request; do not shorten its timeout.** A status of a large cluster may be slow, and must still arrive. After 2.5 s the page asks
  `/health`, which needs no registry. With two of three voters killed, the banner appeared after 6.1 s in one run; the refresh interval adds up to 5 s.
- **Store a rollout's manifests as indexes into its subjects.** The subjects are a set, so a deployment's manifest could not be derived from their order,
  and a map of ids would have multiplied the size of the history. Entries from older snapshots show the deployment's name without its manifest.
- **Give node failures their own limit in the history.** Otherwise an unstable node would evict the record of who changed what.
