# A Garage node that returns with an old or empty database

## Problem

Garage acknowledges a write on two of three nodes and reads from two. It identifies a node by
`meta/node_key`, and has no notion of a database's age. If a write reached A and C, and C returns with an
old or empty database, then B and C deny it. That needs no second failure at the time: an endpoint reads
its own node and its nearest peer.

| Missed object | Ember's wrong answer |
|---|---|
| An enrollment and its claims | A used invitation issues tokens again |
| A revocation or suspension | A revoked code enrolls; a revoked courier keeps its allowance |
| A stream's last batches | Audit, export and backup succeed without those reports |
| A batch that a phone holds | A false restore alert suspends all couriers and open invitations |
| A batch, when a report is offered again | A second receipt, which is harmless |

## Options

| Option | Verdict |
|---|---|
| Forbid it in the manual | The released state. A restored snapshot is too natural a mistake. |
| Start Garage through a wrapper that holds the node back | Garage syncs by push over the connection on which it also votes. It would not protect a plain `garage server` either. |
| Catch the node up by reading every key | I expected read repair to do it. In `table.rs` it repairs entries that differ, never one that a node lacks. |
| Trust a node 10 minutes after its return, the anti-entropy interval | Not verifiable, and a single failure within that time would stop enrollment. |
| Always require all three endpoints | Right, but any one failure stops enrollment and exports. |
| Read all endpoints, and a lease while one is down | Chosen. |

With A down, the pair B and C looks exactly as if the write had never happened. So no stateless check can
work; someone must have watched. A node loses data only across a restart, and a server can see restarts.
It lists all keys while all endpoints answer. When A fails, and B and C have had no outage since that
listing, each later write is on one of them, and each earlier one is checked by listing them. The server
then writes a lease, so that commands on other machines can rely on it.

The lease names the failed endpoint and exists only while it is down. A permanent "all is well" object
was the first idea, but B and C could then show a recent one from before B's outage.

The probe for restarts is `GetBucketLocation`, which needs no quorum. The earlier probe, a `HEAD`, waits
for the RPC timeout at a healthy node whose peer hangs, and would have counted that as an outage.

Uploads use reads that may be stale. Their mistakes cost a repeated upload or a late conflict, and a
courier must be able to deliver while a node is down.

## Evidence

`StaleNodeIT` builds the worst case on Garage, and first asserts that Garage's own listing is wrong.
Enrollment and export then fail until A returns, and afterwards give the right answers.
`StaleReplicaTest` covers the lease's rules with stubs. On three machines, each node got an empty
database and an old snapshot under load, and each audit that followed at once counted every report.

## What remains

- A restart between two probes, about half a second apart, goes unseen. It matters only if the other
  survivor also missed a write without an outage.
- A lease outlives its proof by up to a second, or by 15 s if its server dies.
- Objects that change are read from one endpoint. An old suspension list suspends too much, and an old
  visit time is only displayed.
- Each server lists the whole bucket at each endpoint at its start and after every outage. That was not
  measured beyond 18,000 objects.
