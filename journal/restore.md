# Restoring, and following the operations page

## Problem

The restore had been tried only with a backup that was seconds old, of a cluster that had not changed, on
every node at once. The operations page had been followed only on one machine. Neither is what an operator meets.

## What was run

| Trial | Result |
|---|---|
| The page, on seven virtual machines, from the 0.1.0 archive, then growth to six nodes, a lost zone, a drain and a restore | Two users chatted. The machines had no running systemd: a script started each unit's command with its user, environment and read-only system, and `systemd-analyze verify` passed the files |
| A backup 63 minutes old, from 0.1.0, restored under later code with an equally old authority. Since it, 1,446 messages, a new conversation, an addition, a removal and a revocation | Members' histories were unchanged, a send for a used index stayed pending, nobody was accused, and five conversations went on in successors without the removed member |
| Five nodes, with a node and two shards added after the backup. Three sets of three disks were lost, and then all five | One set left two shards without a leader. The rest served |

## What failed

- **A shard that could not elect.** Two replicas came from a backup older than a move, and the only complete one was
  the node that had moved in. JRaft ignores a pre-vote from outside the follower's own configuration, and the two
  could not campaign, being below their floor. They now grant it if the map names the candidate. A pre-vote
  decides nothing, so safety is untouched.
- **Continuing too early.** With every shard closed, a founding picked shard 0 "to wait". A closed shard never opens,
  so that conversation stayed pending for good and made its title ambiguous. It now fails, and says why.
- **An authority behind its mirrors** reported success for revocations that no node would take.
- **The page** said to restore only damaged shards, with commands that rolled back every node. Copying single shard
  folders would work, but needs the operator to match each to a placement that may have changed. Restoring whole nodes,
  and only those that lost their disks, needs no judgement: any surviving replica wins.
- **Two alerts.** The disk alert matched only if the data had a mount of its own, and the lost-shard alert could never stop.

## The authority's key

| Option | Verdict |
|---|---|
| A passphrase at each start | After a power cut somebody must type it within the hour, or new keys stop. It would also put a cipher into server code, which tests forbid |
| **A `key` setting, for systemd's encrypted credentials** | Unattended, sealed to a TPM, and no cryptography of ours. Tried with `systemd-creds` and a host key, but not with a TPM or a running systemd |
| Rotation | Every verifier would need a list of keys and a rule for entries signed before a theft. Not done |
