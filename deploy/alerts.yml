# Prometheus alert rules, for the jobs in prometheus.yml. docs/operations.md says what to do.
# "unless ... offset" stands in for increase(), which misses a counter that is born at 1.
groups:
  - name: chainmail-tampering
    rules:
      - alert: ChainmailForkProved
        expr: chainmail_witness_forks_total > 0 unless chainmail_witness_forks_total == chainmail_witness_forks_total offset 1h
        labels: {severity: page}
        annotations:
          summary: The relay signed two histories of a conversation, and the witness has the proof.
      - alert: ChainmailConversationFrozen
        expr: chainmail_conversations_frozen_total > 0 unless chainmail_conversations_frozen_total == chainmail_conversations_frozen_total offset 1h
        labels: {severity: page}
        annotations:
          summary: A member showed {{ $labels.instance }} a receipt for an entry that it lacks.
      - alert: ChainmailWitnessSilent
        expr: chainmail_witness_devices > 0 and rate(chainmail_witness_bulletins_total[2m]) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The witness has stopped passing on heads, so a fork would go unnoticed.
      - alert: ChainmailWitnessBehind
        expr: chainmail_witness_behind > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up, so some removals and holds rest on one disk."
      - alert: ChainmailWitnessFull
        expr: rate(chainmail_witness_turned_away_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is turning devices away. One that finds no witness cannot notice a fork."

  - name: chainmail-availability
    rules:
      - alert: ChainmailServerDown
        expr: up{job=~"chainmail-.*"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} does not answer."
      - alert: ChainmailShardWithoutLeader
        expr: max(chainmail_shards_leaderless) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Messages wait in {{ $value }} shards that have no leader.
      - alert: ChainmailNoWitnessReached
        expr: max(chainmail_shards_unwitnessed) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Messages wait in {{ $value }} shards that reach too few witnesses.
      - alert: ChainmailWitnessUnreachable
        expr: chainmail_witnesses_unreachable > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from {{ $value }} of the witnesses."
      - alert: ChainmailShardMayLackEntries
        # The wait lets an operator who has just restored run 'cluster resume', which ends it.
        expr: max(chainmail_shards_lost) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: A shard lost a majority of its disks, or was restored, and waits for 'cluster resume'.
      - alert: ChainmailShardDegraded
        expr: max(chainmail_shards_degraded) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A shard still lacks a replica. Is there a spare node in its zone?
      - alert: ChainmailPlacementWithoutLeader
        expr: max(chainmail_meta_leaderless) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Messages flow, but no replica can be moved or replaced.
      - alert: ChainmailReplicaLagging
        expr: chainmail_replica_lag_entries > 10000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A replica is {{ $value }} log entries behind, as {{ $labels.instance }} sees it.

  - name: chainmail-delivery
    rules:
      - alert: ChainmailDeliverySlow
        # A starved gateway reads its frames late, and only its queues' waits show that.
        expr: >-
          histogram_quantile(0.9, rate(chainmail_frame_to_write_seconds_bucket[2m])) > 0.5
          or max without (queue) (histogram_quantile(0.9, rate(chainmail_queue_wait_seconds_bucket[2m]))) > 0.25
        for: 3m
        labels: {severity: page}
        annotations:
          summary: A tenth of the work on {{ $labels.instance }} waits over {{ $value | humanizeDuration }}.
      - alert: ChainmailRequestsTurnedAway
        expr: rate(chainmail_requests_turned_away_total[2m]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps turning requests away as busy. Devices repeat them."
      - alert: ChainmailWritesRefused
        expr: increase(chainmail_writes_refused_for_space_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of space. Its log says whose."
      - alert: ChainmailProgramShutOut
        expr: increase(chainmail_programs_shut_out_total[30m]) > 0
        labels: {severity: page}
        annotations:
          summary: A bot or another program is too old for the feature level, and receives nothing. The log of {{ $labels.instance }} says whose.
      - alert: ChainmailPushesFailing
        expr: sum without (result) (increase(chainmail_web_pushes_total{result=~"refused|given_up"}[15m])) > 0 or increase(chainmail_web_pushes_overdue_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: Some phones were not woken for urgent messages. The authority's log says whose, and why.
      - alert: ChainmailOrdinaryPushesFailing
        expr: sum without (result) (increase(chainmail_web_pushes_ordinary_total{result=~"refused|given_up"}[15m])) > 0.01 * sum without (result) (increase(chainmail_web_pushes_ordinary_total{result="taken"}[15m]))
        labels: {severity: ticket}
        annotations:
          summary: Closed phones are not being told of ordinary messages. The authority's log says why.
      - alert: ChainmailPagingGatewayFailing
        expr: increase(chainmail_pages_failed_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: The paging gateway did not take a call for an unanswered urgent message. The authority's log says why.

  - name: chainmail-disks
    rules:
      - alert: ChainmailDiskFilling
        expr: disk_free_bytes{job=~"chainmail-.*"} / disk_total_bytes < 0.2
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 20% free. A full disk stops messages, or at the authority, revocations."
      - alert: ChainmailDiskSlow
        expr: >-
          rate(chainmail_log_sync_seconds_sum[5m]) / rate(chainmail_log_sync_seconds_count[5m]) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Syncs on {{ $labels.instance }} average over 20 ms, which every message waits for.
      - alert: ChainmailReplicaDamaged
        expr: chainmail_replicas_damaged_total > 0 unless chainmail_replicas_damaged_total == chainmail_replicas_damaged_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: A replica on {{ $labels.instance }} failed a checksum and is being rebuilt.
      - alert: ChainmailDiskUnchecked
        expr: time() - chainmail_disk_checked_timestamp_seconds > 2 * 86400
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not finishing the daily check of its files."
      - alert: ChainmailFilesFailing
        expr: increase(chainmail_files_failures_total[2m]) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use the bucket for files. Its log says why."
      - alert: ChainmailFileMissing
        expr: increase(chainmail_files_missing_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The bucket has lost or altered a file. The log of {{ $labels.instance }} names the object.
      - alert: ChainmailBackupLagging
        expr: chainmail_backup_lag_seconds > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds saved messages that are not reaching the backup."
      - alert: ChainmailBackupFailing
        expr: chainmail_backup_failing > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write to the backup. 'cluster status' says why."
      - alert: ChainmailBackupIncomplete
        expr: chainmail_backup_incomplete > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is still sending a snapshot that a restore would need."

  - name: chainmail-identity
    rules:
      - alert: ChainmailRevocationListStale
        expr: chainmail_revocation_head_age_seconds > 600
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has not heard from the authority. At an hour, new keys wait."
      - alert: ChainmailDirectoryNotFollowed
        expr: chainmail_directory_following == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} hears of no revocation. Its log says why."
      - alert: ChainmailAuthorityHasNoLeader
        expr: max(chainmail_authority_leads) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Nobody can enrol, be revoked or sign in at a shared PC. Each host's /ready says why.
      - alert: ChainmailAuthorityHostMissing
        expr: min(chainmail_authority_hosts_missing) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: One of the authority's hosts is down or behind, so it would not survive the loss of another.
      - alert: ChainmailMassDisablingHeld
        expr: max(chainmail_disablings_held) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The identity system has disabled many people at once, and most can still read and send. Run 'chainmail authority suspend --held'.
      - alert: ChainmailCertificateNotRenewed
        expr: chainmail_tls_certificate_remaining_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not renewed its TLS certificate. Can it write its identity?"
