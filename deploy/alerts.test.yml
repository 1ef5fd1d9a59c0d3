# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: only the slow node and the starved one are reported
    interval: 1m
    input_series:
      - {series: 'chainmail_frame_to_write_seconds_bucket{instance="fast",le="0.1"}', values: 0+100x10}
      - {series: 'chainmail_frame_to_write_seconds_bucket{instance="fast",le="+Inf"}', values: 0+100x10}
      - {series: 'chainmail_frame_to_write_seconds_bucket{instance="idle",le="0.1"}', values: 5+0x10}
      - {series: 'chainmail_frame_to_write_seconds_bucket{instance="idle",le="+Inf"}', values: 9+0x10}
      - {series: 'chainmail_frame_to_write_seconds_bucket{instance="slow",le="1.0"}', values: 0+50x10}
      - {series: 'chainmail_frame_to_write_seconds_bucket{instance="slow",le="+Inf"}', values: 0+100x10}
      - {series: 'chainmail_queue_wait_seconds_bucket{instance="starved",queue="a",le="1.0"}', values: 0+50x10}
      - {series: 'chainmail_queue_wait_seconds_bucket{instance="starved",queue="a",le="+Inf"}', values: 0+100x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: ChainmailDeliverySlow}
      - eval_time: 6m
        alertname: ChainmailDeliverySlow
        exp_alerts:
          - exp_labels: {instance: slow, severity: page}
            exp_annotations: {summary: A tenth of the work on slow waits over 1s.}
          - exp_labels: {instance: starved, severity: page}
            exp_annotations: {summary: A tenth of the work on starved waits over 1s.}

  - name: a burst of requests pages nobody, and lasting overload does
    interval: 1m
    input_series:
      - {series: 'chainmail_requests_turned_away_total{instance="burst"}', values: 0 500+0x10}
      - {series: 'chainmail_requests_turned_away_total{instance="full"}', values: 0+500x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: ChainmailRequestsTurnedAway
        exp_alerts:
          - exp_labels: {instance: full, severity: page}
            exp_annotations: {summary: full keeps turning requests away as busy. Devices repeat them.}

  - name: a witness that is copying alerts nobody, and one that stays behind does
    interval: 1m
    input_series:
      - {series: 'chainmail_witness_behind{instance="w1"}', values: 0 1+0x5 0+0x14}
      - {series: 'chainmail_witness_behind{instance="w2"}', values: 0 1+0x20}
    alert_rule_test:
      - eval_time: 18m
        alertname: ChainmailWitnessBehind
        exp_alerts:
          - exp_labels: {instance: w2, severity: ticket}
            exp_annotations: {summary: "w2 has not caught up, so some removals and holds rest on one disk."}

  - name: a witness that restarts alerts nobody, and the loss of all of them pages
    interval: 1m
    input_series:
      - {series: 'chainmail_witnesses_unreachable{instance="n1"}', values: 0 1 0 3+0x7}
      - {series: 'chainmail_shards_unwitnessed{instance="n1"}', values: 0 0 0 8+0x7}
    alert_rule_test:
      - {eval_time: 2m, alertname: ChainmailWitnessUnreachable}
      - eval_time: 4m
        alertname: ChainmailNoWitnessReached
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Messages wait in 8 shards that reach too few witnesses.}
      - eval_time: 9m
        alertname: ChainmailWitnessUnreachable
        exp_alerts:
          - exp_labels: {instance: n1, severity: ticket}
            exp_annotations: {summary: n1 gets no answer from 3 of the witnesses.}

  - name: one refused write is enough
    interval: 1m
    input_series:
      - {series: 'chainmail_writes_refused_for_space_total{instance="n1"}', values: 0 0 1+0x20}
    alert_rule_test:
      - eval_time: 3m
        alertname: ChainmailWritesRefused
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: n1 refuses writes for lack of space. Its log says whose.}
      - {eval_time: 15m, alertname: ChainmailWritesRefused}

  - name: one dial by a program that is too old is told
    interval: 1m
    input_series:
      - {series: 'chainmail_programs_shut_out_total{instance="n1"}', values: 0+0x4 1+0x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: ChainmailProgramShutOut}
      - eval_time: 6m
        alertname: ChainmailProgramShutOut
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations:
              summary: A bot or another program is too old for the feature level, and receives nothing. The log of n1 says whose.

  - name: a phone that is never given up, and never woken, is a failure
    interval: 1m
    input_series:
      - {series: chainmail_web_pushes_overdue_total, values: 0+0x4 1+0x5}
    alert_rule_test:
      - eval_time: 6m
        alertname: ChainmailPushesFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Some phones were not woken for urgent messages. The authority's log says whose, and why.

  - name: a push that is tried again is no failure, and one that is refused is
    interval: 1m
    input_series:
      - {series: 'chainmail_web_pushes_total{result="try_again"}', values: 0+1x10}
      - {series: 'chainmail_web_pushes_total{result="gone"}', values: 0+1x10}
      - {series: 'chainmail_web_pushes_total{result="refused"}', values: 0+0x4 1+0x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: ChainmailPushesFailing}
      - eval_time: 6m
        alertname: ChainmailPushesFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Some phones were not woken for urgent messages. The authority's log says whose, and why.

  - name: one bad phone among many is no failure of ordinary pushes, and a service that refuses them is
    interval: 1m
    input_series:
      - {series: 'chainmail_web_pushes_ordinary_total{result="taken"}', values: 0+500x10}
      - {series: 'chainmail_web_pushes_ordinary_total{result="refused"}', values: 0+1x4 200+200x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: ChainmailOrdinaryPushesFailing}
      - eval_time: 6m
        alertname: ChainmailOrdinaryPushesFailing
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: Closed phones are not being told of ordinary messages. The authority's log says why.

  - name: a disk whose check ends every day is well, and one whose check has stopped is not
    interval: 5m
    input_series:
      - {series: 'chainmail_disk_checked_timestamp_seconds{instance="n1"}', values: 0+300x900}
      - {series: 'chainmail_disk_checked_timestamp_seconds{instance="n2"}', values: 0+0x900}
    alert_rule_test:
      - {eval_time: 71h, alertname: ChainmailDiskUnchecked}
      - eval_time: 73h
        alertname: ChainmailDiskUnchecked
        exp_alerts:
          - exp_labels: {instance: n2, severity: ticket}
            exp_annotations: {summary: n2 is not finishing the daily check of its files.}

  - name: a backup that is a few seconds behind is well, and one that stands still is not
    interval: 1m
    input_series:
      - {series: 'chainmail_backup_lag_seconds{instance="n1"}', values: 2+0x4 60+60x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: ChainmailBackupLagging}
      - eval_time: 8m
        alertname: ChainmailBackupLagging
        exp_alerts:
          - exp_labels: {instance: n1, severity: page}
            exp_annotations: {summary: n1 holds saved messages that are not reaching the backup.}
